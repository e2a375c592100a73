"""Measures how long minimums are unserved when one of five machines fails, or all are upgraded.

The event registry-outage stops the registry for 10 minutes, and meanwhile kills the region's leader
and restarts a machine.

The five launchers run on this machine, with 20 to 80 ms between their zones. A few customers offer
far more traffic than the others, and the API changes them continuously.

Example:
  PYTHONPATH=clients/python python3 benchmarks/measure_takeover.py build/release/skylease out kill
"""

import argparse
import csv
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import skylease

MACHINE_NAMES = "abcde"
HTTP_PORT = 8470  # Fixed, so that clients reach a restarted machine.
MIN_RATE_BPS = 32_000
MIN_RATE_SHARE = 0.2
BUSY_COUNT = 10
BUSY_DEMAND_BPS = 50_000_000
EPOCH_S = 0.1
FAULT_DURATION_S = 8
REGISTRY_OUTAGE_S = 600
SETTLING_S = 6
TIMEOUT_S = 60
WRITER_COUNT = 8


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.programs = dict.fromkeys(MACHINE_NAMES, program)
        self.directory = directory
        self.start_s = round(time.time()) + 5
        subnet = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
        self.addresses = {name: f"{subnet}.{index}" for index, name in enumerate(MACHINE_NAMES, 1)}
        lines = ["shells = [{ satellites = 80, planes = 1, phasing = 0, inclination_deg = 1 }]",
                 "relay = [{ delay_ms = [20, 80] }]",
                 "populations = [{ count = 1, area = { lat_deg = 0, lon_deg = 9, "
                 "radius_km = 9 } }]",
                 "run = { duration_s = 1, warmup_s = 0 }"]
        for index, name in enumerate(MACHINE_NAMES):
            lines += [f'[[hosts]]\nname = "{name}"\naddress = "{self.addresses[name]}"',
                      f'[[gateways]]\nzone = "{name}"',
                      f"lat_deg = {index % 2 * 8 - 4}\nlon_deg = {index * 9 - 8}"]
        directory.mkdir(parents=True)
        (directory / "scenario.toml").write_text("\n".join(lines))
        (directory / "key").touch(mode=0o600)
        (directory / "key").write_bytes(os.urandom(32))

    def run_command(self, machine: str, name: str, *arguments: str | Path) -> Any:
        result = subprocess.run(
            [self.programs[machine], name, "--state", self.directory / machine, "--json",
             *arguments], capture_output=True, text=True)
        if result.returncode > (name == "status"):
            raise RuntimeError(f"{name} on machine {machine}: {result.stderr}")
        return json.loads(result.stdout)

    def start_machine(self, machine: str) -> None:
        start_time = datetime.fromtimestamp(self.start_s, timezone.utc).strftime("%FT%TZ")
        self.run_command(machine, "up", self.directory / "scenario.toml", "--host", machine,
                         "--key-file", self.directory / "key", "--start-time", start_time,
                         "--http-address", self.addresses[machine], "--http-port", str(HTTP_PORT))

    def stop_machine(self, machine: str) -> None:
        subprocess.run([self.programs[machine], "down", "--state", self.directory / machine],
                       capture_output=True)

    def connect_client(self, machines: str) -> skylease.Client:
        return skylease.Client.from_directory(*(self.directory / machine for machine in machines))

    def get_time_s(self) -> float:
        return time.time() - self.start_s

    def list_processes(self, machine: str) -> list[int]:
        launcher = self.run_command(machine, "status")["launcher_pid"]
        children = Path(f"/proc/{launcher}/task/{launcher}/children").read_text()
        return [launcher, *map(int, children.split())]

    def read_history(self, *command: str, table: str = "") -> str:
        paths = [self.directory / name for name in MACHINE_NAMES]
        return subprocess.run([self.programs["a"], *command, *paths, *table.split()],
                              capture_output=True, text=True).stdout


def run_on_all_machines(action: Callable[[str], None]) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(action, MACHINE_NAMES))


def send_signals(pids: list[int], number: int) -> None:
    for pid in pids:
        os.kill(pid, number)


def wait_until_healthy(cluster: Cluster) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline_s:
        status = cluster.run_command("a", "status")
        if (status["serving"] and not status["nodes_down"]
                and all(group["voting_count"] == len(MACHINE_NAMES)
                        for group in [status["registry"], *status["regions"]])
                and all(host["served_by"] == host["name"] for host in status["customer_hosts"])):
            return
        time.sleep(0.2)
    raise TimeoutError(f"the cluster is not healthy: {status}")


def fail_machine(cluster: Cluster, fault: str, machine: str) -> float:
    """Returns when the fault began."""
    pids = cluster.list_processes(machine)
    start_s = cluster.get_time_s()
    if fault == "cut":
        cluster.run_command(machine, "fault", "cut", f"host:{machine}")
    else:
        send_signals(pids[::-1], signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    time.sleep(FAULT_DURATION_S)
    if fault == "cut":
        cluster.run_command(machine, "fault", "heal", f"host:{machine}")
    elif fault == "pause":
        send_signals(pids, signal.SIGCONT)
    else:
        if fault == "destroy":
            shutil.rmtree(cluster.directory / machine)
        cluster.start_machine(machine)
    return start_s


def stop_registry(cluster: Cluster, machine: str, survivor: str) -> None:
    cluster.run_command(survivor, "fault", "kill", "registry:*")
    time.sleep(REGISTRY_OUTAGE_S / 3)
    print(f"the leader is killed at {cluster.get_time_s():.1f} s", flush=True)
    leader = cluster.run_command(survivor, "status")["regions"][0]["leader"]
    cluster.run_command(survivor, "fault", "kill", leader, f"duration_s={FAULT_DURATION_S}")
    time.sleep(REGISTRY_OUTAGE_S / 3)
    print(f"machine {machine} restarts at {cluster.get_time_s():.1f} s", flush=True)
    cluster.stop_machine(machine)
    cluster.start_machine(machine)
    time.sleep(REGISTRY_OUTAGE_S / 3)
    if cluster.run_command(survivor, "status")["registry"]["leader"]:
        raise RuntimeError("the registry has a leader; expected none")
    cluster.run_command(survivor, "fault", "heal", "registry:*")


def upgrade_in_turn(cluster: Cluster, program: Path) -> None:
    for machine in MACHINE_NAMES:
        start_s = time.monotonic()
        cluster.run_command(machine, "drain", f"host:{machine}")
        cluster.stop_machine(machine)
        cluster.programs[machine] = program
        cluster.start_machine(machine)
        cluster.run_command(machine, "drain", "--undo", f"host:{machine}")
        wait_until_healthy(cluster)
        print(f"upgraded machine {machine} in {time.monotonic() - start_s:.1f} s", flush=True)


def change_customers(client: skylease.Client, users: list[int], stop: threading.Event,
                     seed: int) -> tuple[float, list[tuple[int, str]]]:
    """Returns the longest time between two confirmed changes, and each created user and name.

    Every second change is a creation, whose loss no later change can hide.
    """
    generator = random.Random(seed)
    longest_s, last_s = 0.0, time.monotonic()
    created = []
    for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        try:
            if index % 2:
                name = f"created-{seed}-{index}"
                created.append((client.create_terminal(0, 10, name=name).user, name))
            else:
                client.get_terminal(generator.choice(users)).set_demand(
                    generator.randrange(BUSY_DEMAND_BPS))
        except (skylease.ApiError, OSError):
            time.sleep(0.02)
            continue
        longest_s, last_s = max(longest_s, time.monotonic() - last_s), time.monotonic()
    return max(longest_s, time.monotonic() - last_s), created


def find_outages(cluster: Cluster, users: set[int], epochs: range) -> list[list[range]]:
    """Returns for each user the intervals of epochs without grants for its minimum."""
    rates_bps: dict[int, Counter[int]] = defaultdict(Counter)
    for row in csv.DictReader(cluster.read_history("export", table="grants").splitlines()):
        if int(row["user"]) not in users or row["adopted"] != "1":
            continue
        for epoch in range(max(int(row["start_epoch"]), epochs.start), int(row["end_epoch"])):
            rates_bps[int(row["user"])][epoch] += int(row["rate_bps"])
    outages = []
    for user in users:
        served = [epochs.start - 1,
                  *(epoch for epoch in epochs if rates_bps[user][epoch] >= MIN_RATE_BPS),
                  epochs.stop]
        outages.append([range(start + 1, end) for start, end in zip(served, served[1:])
                        if end > start + 1])
    return outages


def print_outages(event: str, outages: list[list[range]], epochs: range) -> None:
    longest_s = sorted(EPOCH_S * max(map(len, each), default=0) for each in outages)
    print(f"{event}: longest outage of a minimum {longest_s[-1]:.1f} s, "
          f"p90 {longest_s[len(outages) * 9 // 10]:.1f} s, "
          f"{sum(map(bool, outages))} of {len(outages)} had one")
    lost_counts = Counter(int(epoch * EPOCH_S) for each in outages for outage in each
                          for epoch in outage)
    print(f"availability {1 - lost_counts.total() / len(outages) / len(epochs):.4%}; "
          f"lost epochs by second: {dict(sorted(lost_counts.items()))}")


def create_customers(client: skylease.Client, count: int, seed: int) -> tuple[list[int], set[int]]:
    """Returns the busy customers, and those with a minimum."""
    generator = random.Random(seed)
    states = client.create_terminals(
        {"lat_deg": generator.uniform(-2, 2), "lon_deg": generator.uniform(0, 20),
         "demand_bps": BUSY_DEMAND_BPS * (index < BUSY_COUNT),
         "admission": {"min_rate_bps": MIN_RATE_BPS * (index < MIN_RATE_SHARE * count)}}
        for index in range(count))
    client.wait_for_answers(timeout_s=TIMEOUT_S)
    admitted = list(client.list_terminals(admission="admitted"))
    minimums = {state.user for state in admitted if state.min_rate_bps > 0}
    print(f"{len(admitted)} customers are admitted, {len(minimums)} with a minimum", flush=True)
    return [state.user for state in states[:BUSY_COUNT]], minimums


def measure_event(cluster: Cluster, arguments: argparse.Namespace) -> None:
    run_on_all_machines(cluster.start_machine)
    wait_until_healthy(cluster)
    leader = cluster.run_command("a", "status")["registry"]["leader"]
    # The worst case: the machine also leads the registry.
    index = int(leader.split(":")[1])
    machine, survivor = MACHINE_NAMES[index], MACHINE_NAMES[index - 1]
    busy_users, minimums = create_customers(cluster.connect_client(survivor), arguments.count,
                                            arguments.seed)
    time.sleep(SETTLING_S)
    stop = threading.Event()
    client = cluster.connect_client(
        MACHINE_NAMES if arguments.event in ("rolling", "full-stop") else survivor)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(change_customers, client, busy_users, stop, seed)
                   for seed in range(WRITER_COUNT)]
        try:
            start_s = cluster.get_time_s()
            if arguments.event == "rolling":
                upgrade_in_turn(cluster, arguments.new_program or arguments.program)
            elif arguments.event == "registry-outage":
                stop_registry(cluster, machine, survivor)
            elif arguments.event == "full-stop":
                run_on_all_machines(cluster.stop_machine)
                run_on_all_machines(cluster.start_machine)
            else:
                start_s = fail_machine(cluster, arguments.event, machine)
            wait_until_healthy(cluster)
            time.sleep(SETTLING_S)
            end_s = cluster.get_time_s() - 1
        finally:
            stop.set()
    waits_s, creations = zip(*(writer.result() for writer in writers))
    created = set(itertools.chain(*creations))
    listed = {(state.user, state.name)
              for state in cluster.connect_client(machine).list_terminals()}
    run_on_all_machines(cluster.stop_machine)
    epochs = range(int(start_s / EPOCH_S) + 1, int(end_s / EPOCH_S))
    print_outages(arguments.event, find_outages(cluster, minimums, epochs), epochs)
    print(f"longest time between a writer's confirmed changes: {max(waits_s):.1f} s; "
          f"{len(created - listed)} of {len(created)} confirmed creations are lost")
    report = json.loads(cluster.read_history("check", "--json"))
    print(report["verdict"], {kind: count for kind, count in report["violations"].items() if count})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("event", choices=["kill", "pause", "cut", "destroy", "rolling", "full-stop",
                                          "registry-outage"])
    parser.add_argument("--new-program", type=Path, help="the version that rolling upgrades to")
    parser.add_argument("--count", type=int, default=5000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    cluster = Cluster(arguments.program, arguments.output_directory)
    try:
        measure_event(cluster, arguments)
    finally:
        run_on_all_machines(cluster.stop_machine)


if __name__ == "__main__":
    main()
