#!/usr/bin/python3
"""Runs the nodes that serve 200,000 users of a network that is too large for one machine, and
prints the cost of each role. The nodes read the files of the whole network. Then the leaders
are killed. No checker runs, because the other nodes have no history."""

import argparse
import collections
import contextlib
import datetime
import pathlib
import re
import socket
import statistics
import subprocess
import time

from measure_locality import REPOSITORY, read_usage
from scale_scenario import format_scenario, make_tables

USER_COUNT = 200_000
# Both are far from the other populations, so these users have regions almost to themselves.
AREAS = {"city": {"lat_deg": 20, "lon_deg": -40, "radius_km": 1},
         "rural": {"lat_deg": 20, "lon_deg": -40, "radius_km": 300}}
REPLICAS_PER_REGION = 5
EPOCHS_PER_S = 10
ARRIVAL_S = 10
SETTLED_S = 16
MEASURED_S = 16
FAILOVER_S = 4
DURATION_S = SETTLED_S + MEASURED_S + FAILOVER_S


def make_scenario(size, satellite_count, area):
    tables = make_tables(size, ARRIVAL_S, satellite_count)
    tables["populations"].insert(0, {
        "name": "measured", "count": USER_COUNT, "area": area, "min_rate_share": 0.06,
        "min_rate_kbps": 256, "demand_kbps": 1500, "demand_distribution": "pareto", "off_s": 28.3,
        "arrival_s": [0, ARRIVAL_S]})
    return f"{format_scenario(tables)}\n\n[run]\nduration_s = {DURATION_S}\n"


def prepare_nodes(arguments, discard_port):
    """Returns the subcommand and index of each node to start."""
    scenario_path = arguments.output / "scenario.toml"
    arguments.output.mkdir(parents=True)
    scenario_path.write_text(
        make_scenario(arguments.size, arguments.satellites, AREAS[arguments.area]))
    output = subprocess.check_output(
        [arguments.build / "benchmarks/prepare_region", scenario_path, arguments.output,
         str(discard_port)], text=True)
    return [tuple(line.split()) for line in output.splitlines()]


def get_log_path(directory, node):
    return directory / "logs" / f"{'-'.join(node)}.log"


def start_nodes(arguments, nodes, start_s, exit_stack):
    start_time = datetime.datetime.fromtimestamp(start_s, datetime.timezone.utc).isoformat()
    processes = {}
    for node in nodes:
        command, index = node
        with get_log_path(arguments.output, node).open("w") as log:
            processes[node] = exit_stack.enter_context(subprocess.Popen(
                [arguments.build / "skylease", command, arguments.output, "--index", index,
                 "--first-start", "--start-time", start_time], stdout=log, stderr=log))
        exit_stack.callback(processes[node].kill)
    return processes


def sample_usage(processes, unix_time_s):
    time.sleep(max(0, unix_time_s - time.time()))
    for node, process in processes.items():
        if process.poll() is not None:
            raise SystemExit(f"{'-'.join(node)} exited with {process.returncode}; see its log")
    return {node: read_usage(process.pid) for node, process in processes.items()}


def print_roles(loads, start, last):
    """`loads` has the CPU milliseconds per second of each node."""
    nodes_by_role = collections.defaultdict(list)
    for node in loads:
        nodes_by_role[node[0]].append(node)
    for role, nodes in nodes_by_role.items():
        role_loads = [loads[node] for node in nodes]
        memories_mib = [last[node].memory_mib for node in nodes]
        print(f"{len(nodes):5} x {role:13}: {sum(role_loads) / 1000:.2f} cores; median and maximum "
              f"{statistics.median(role_loads):.1f} and {max(role_loads):.1f} CPU ms/s, "
              f"{statistics.median(memories_mib):.1f} and {max(memories_mib):.1f} MiB; "
              f"start-up {statistics.median(start[node].cpu_ms for node in nodes):.0f} CPU ms")


def print_service(directory, nodes, kill_time):
    logs = "".join(get_log_path(directory, node).read_text() for node in nodes
                   if node[0] == "terminal-host")
    for name in "admitted_users", "min_rate_users", "min_rate_users_served":
        print(name, sum(map(int, re.findall(rf" {name}=(\d+)", logs))))
    logs = "".join(get_log_path(directory, node).read_text() for node in nodes
                   if node[0] == "controller")
    epochs = map(int, re.findall(r"missed epoch (\d+)", logs))
    print("missed epochs before the kill",
          sum(SETTLED_S <= epoch / EPOCHS_PER_S < SETTLED_S + MEASURED_S for epoch in epochs))
    for stamp, text in sorted(re.findall(r"^\[(.*?)\] .*(leading term.*)", logs, re.MULTILINE)):
        offset = datetime.datetime.fromisoformat(stamp) - kill_time
        print(f"{offset.total_seconds():+.3f} s from the kill: {text}")


def measure_region(arguments):
    with contextlib.ExitStack() as exit_stack:
        discard_socket = exit_stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        discard_socket.bind(("127.0.0.1", 0))
        nodes = prepare_nodes(arguments, discard_socket.getsockname()[1])
        start_s = time.time() + arguments.startup_s
        processes = start_nodes(arguments, nodes, start_s, exit_stack)
        if time.time() > start_s:
            raise SystemExit(f"starting {len(nodes)} nodes took over --startup-s")
        start, first, last = (sample_usage(processes, start_s + offset_s)
                              for offset_s in (0, SETTLED_S, SETTLED_S + MEASURED_S))
        loads = {node: (last[node].cpu_ms - first[node].cpu_ms)
                 / (last[node].time_s - first[node].time_s) for node in nodes}
        replicas = [node for node in nodes if node[0] == "controller"]
        for index in range(0, len(replicas), REPLICAS_PER_REGION):
            processes[max(replicas[index:index + REPLICAS_PER_REGION], key=loads.get)].kill()
        kill_time = datetime.datetime.now()
        time.sleep(FAILOVER_S)
        # Terminal hosts stop first, so that their final metrics show a running network.
        for process in reversed(processes.values()):
            process.terminate()
        for process in processes.values():
            process.wait()
    print_roles(loads, start, last)
    print_service(arguments.output, nodes, kill_time)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("area", choices=AREAS)
    parser.add_argument("--output", type=pathlib.Path, required=True, help="a new directory")
    parser.add_argument("--size", type=float, default=50,
                        help="as for scale_scenario.py (default: %(default)s)")
    parser.add_argument("--satellites", type=int, default=42_000, help="default: %(default)s")
    parser.add_argument("--startup-s", type=float, default=20,
                        help="seconds for starting the nodes (default: %(default)s)")
    parser.add_argument("--build", type=pathlib.Path, default=REPOSITORY / "build/release")
    measure_region(parser.parse_args())


if __name__ == "__main__":
    main()
