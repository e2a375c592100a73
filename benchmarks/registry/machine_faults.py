"""The time until writes resume after a machine fails, and the service without the registry."""

import contextlib
import json
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from skylease import Client

from machines import Cluster, Machine, send_signal, wait_until

WRITE_INTERVAL_S = 0.02
FAULT_DURATION_S = 4


class Write(NamedTuple):
    client: Client
    user: int
    demand_bps: int
    start_s: float
    end_s: float


def send_write(client: Client, user: int, demand_bps: int) -> Write:
    start_s = time.monotonic()
    client.get_terminal(user).set_demand(demand_bps)
    return Write(client, user, demand_bps, start_s, time.monotonic())


@contextlib.contextmanager
def apply_fault(action: str, machine: Machine, process_ids: list[int]) -> Iterator[None]:
    if action == "cut":
        machine.run_command("fault", "cut", f"host:{machine.name}")
    else:
        send_signal(process_ids, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    try:
        yield
    finally:
        if action == "cut":
            machine.run_command("fault", "heal", f"host:{machine.name}")
        elif action == "kill":
            machine.start_launcher()
        else:
            send_signal(process_ids, signal.SIGCONT)


def check_last_writes(client: Client, writes: list[Write]) -> None:
    """A customer's demand must be that of a write which no other one has followed."""
    wait_until(lambda: not any(state.is_stale for state in client.list_terminals()))
    for state in client.list_terminals():
        own_writes = [write for write in writes if write.user == state.user]
        last_start_s = max((write.start_s for write in own_writes), default=0)
        demands = [write.demand_bps for write in own_writes if write.end_s >= last_start_s]
        if demands and state.demand_bps not in demands:
            raise RuntimeError(f"user {state.user} has {state.demand_bps}, expected {demands}")


def measure_fault(cluster: Cluster, users: list[int], action: str, machine: Machine) -> str:
    """Writes start at a fixed rate on the other machines, and one failed write ends the run."""
    clients = [cluster.connect_client(other) for other in cluster.machines if other is not machine]
    process_ids = machine.list_process_ids()
    futures = []
    with ThreadPoolExecutor(256) as executor:
        def send_writes(duration_s: float) -> None:
            for index in range(round(duration_s / WRITE_INTERVAL_S)):
                user = random.choice(users[:3] if random.random() < 0.5 else users)
                futures.append(executor.submit(
                    send_write, clients[index % len(clients)], user, random.randrange(1, 10**6)))
                time.sleep(WRITE_INTERVAL_S)

        send_writes(1)
        fault_s = time.monotonic()
        with apply_fault(action, machine, process_ids):
            effect_s = time.monotonic()
            send_writes(FAULT_DURATION_S)
            writes = [future.result() for future in futures]
    wait_until(cluster.is_healthy)
    check_last_writes(cluster.connect_client(machine), writes)
    resume_s = max(
        min(write.end_s for write in writes if write.client is client and write.start_s > effect_s)
        for client in clients) - fault_s
    slowest_s = max(write.end_s - write.start_s for write in writes)
    return f"writes resume on all machines after {resume_s:.2f} s; slowest {slowest_s:.2f} s"


def measure_failovers(cluster: Cluster, users: list[int], repeat_count: int) -> None:
    for action in ("kill", "pause", "cut"):
        for is_leader in repeat_count * [True] + [False]:
            leader = cluster.find_registry_leader()
            others = [machine for machine in cluster.machines if machine is not leader]
            result = measure_fault(cluster, users, action,
                                   leader if is_leader else random.choice(others))
            print(f"{action} of a {'leader' if is_leader else 'follower'}: {result}", flush=True)


def measure_outage(cluster: Cluster, duration_s: float) -> None:
    """Prints the checker's verdict on each window of history."""
    first, last = cluster.machines[0], cluster.machines[-1]
    start_s = first.run_command("fault", "kill", "registry:*")["time_s"]
    time.sleep(duration_s / 3)
    first.run_command("fault", "kill", "leader:town", "duration_s=5")
    time.sleep(duration_s / 3)
    last.run_command("down")
    last.start_launcher()
    first.run_command("fault", "kill", "registry:*")
    time.sleep(duration_s / 3)
    status = first.get_status()
    print(f"no registry from {start_s:.0f} to {status['time_s']:.0f} s; users: {status['users']}")
    directories = [machine.directory for machine in cluster.machines]
    result = subprocess.run([first.program, "check", "--json", *directories], capture_output=True)
    report = json.loads(result.stdout)
    print(report["verdict"])
    for window in report["windows"]:
        violations = {kind: count for kind, count in window["violations"].items() if count}
        print(f"window from {window['start_s']:.0f} s: valid {window['valid']}, "
              f"availability {window['min_rate_availability']}, violations {violations}")
