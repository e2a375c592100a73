#!/usr/bin/python3
"""Measures the nodes of one Arctic town while the rest of the network grows around the equator
and the south pole. The town's users, and the satellites that it ever sees, stay the same."""

import argparse
import dataclasses
import math
import pathlib
import re
import statistics
import subprocess
import tempfile
import time

REPOSITORY = pathlib.Path(__file__).resolve().parent.parent
TOWN_USER_COUNT = 6000
# Below TOWN_USER_COUNT, so that the town shares its region with no distant tile.
REGION_USER_COUNT = 5000
TOWN_GATEWAY_COUNT = 40
# The launcher prints its progress every 2 s, and the samples follow those lines.
ARRIVAL_S = 3
SETTLED_S = 10
TOWN = f"""
[[shells]]
name = "polar"
satellites = 600
planes = 20
altitude_km = 1000
inclination_deg = 80

[[gateways]]
path = "{REPOSITORY / 'scenarios/base/gateways.csv'}"

[[populations]]
name = "town"
count = {TOWN_USER_COUNT}
area = {{ lat_deg = 69.65, lon_deg = 18.96, radius_km = 1 }}
min_rate_share = 0.06
min_rate_kbps = 256
demand_kbps = 1500
off_s = 28.3
arrival_s = [{ARRIVAL_S}, {ARRIVAL_S + 2}]
"""


@dataclasses.dataclass
class Usage:
    time_s: float
    cpu_ms: float
    memory_mib: float


def make_distant_network(size):
    """Returns `size` times 1,200 satellites, 30 cells, 4 gateways and one region."""
    tables = [f"""[[shells]]\nname = "equatorial"\nsatellites = {1200 * size}\nplanes = 120
altitude_km = 1000\ninclination_deg = 15
[[populations]]\nname = "distant"\ncount = {REGION_USER_COUNT * size}\narrival_s = [9000, 9001]
area = {{ lat_deg = -90, lon_deg = 0, radius_km = 4000 }}"""]
    for table, count in (("ground_cells", 30 * size), ("gateways", 4 * size)):
        tables += [f'[[{table}]]\nname = "distant-{index}"\nlat_deg = {-60 - index % 20}\n'
                   f"lon_deg = {360 * index / count - 180}" for index in range(count)]
    return "\n".join(tables)


def make_scenario(size, measured_s):
    return (f"[run]\nduration_s = {SETTLED_S + measured_s + 2}\nwarmup_s = {SETTLED_S}\n"
            f"users_per_host = {TOWN_USER_COUNT}\n"
            f"[scheduler]\nregion_user_count = {REGION_USER_COUNT}\n"
            + TOWN + (make_distant_network(size) if size else ""))


def read_usage(pid):
    """Returns the CPU time of the main thread, and the resident anonymous memory."""
    directory = pathlib.Path(f"/proc/{pid}")
    (memory_kib,) = re.findall(r"RssAnon:\s*(\d+)", (directory / "status").read_text())
    return Usage(time.monotonic(), int((directory / "schedstat").read_text().split()[0]) / 1e6,
                 int(memory_kib) / 1024)


def find_node_pids(launcher_pid):
    """Returns the process of each node, by subcommand and index."""
    pids = {}
    for path in pathlib.Path(f"/proc/{launcher_pid}/task").glob("*/children"):
        for pid in path.read_text().split():
            arguments = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            pids[arguments[1], int(arguments[arguments.index("--index") + 1])] = pid
    return pids


def sample_run(program, directory, measured_s):
    """Returns each node's usage before the first request, and around the measured time."""
    command = [program, "run", directory / "scenario.toml", "--output", directory / "output"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as launcher:
        assert launcher.stdout
        first_line = launcher.stdout.readline()
        if not first_line.startswith("started"):
            raise SystemExit(first_line + launcher.stdout.read())
        pids = find_node_pids(launcher.pid)
        samples: list[dict[tuple[str, int], Usage]] = []
        sample_times_s = [ARRIVAL_S - 1, SETTLED_S, SETTLED_S + measured_s, math.inf]
        for line in launcher.stdout:
            progress = re.match(r"\[ *([\d.]+) /", line)
            if progress and float(progress[1]) >= sample_times_s[len(samples)]:
                samples.append({node: read_usage(pid) for node, pid in pids.items()
                                if node[0] != "access-node"})
        print(line, end="")
    return samples


def print_roles(size, samples):
    start, first, last = samples

    def get_load(node):
        return (last[node].cpu_ms - first[node].cpu_ms) / (last[node].time_s - first[node].time_s)

    # Distant users never arrive, so the town's leader is the busiest. Its followers come next.
    _, leader_index = max((node for node in last if node[0] == "controller"), key=get_load)
    for role, nodes in {
        "leader": [("controller", leader_index)],
        "follower": [("controller", leader_index + rank) for rank in range(1, 5)],
        "gateway": [("gateway", index) for index in range(TOWN_GATEWAY_COUNT)],
        "terminal host": [("terminal-host", 0)],
    }.items():
        print(f"size {size:2}, {role:13}: "
              f"start-up {statistics.mean(start[node].cpu_ms for node in nodes):5.1f} CPU ms, "
              f"load {statistics.mean(map(get_load, nodes)):5.2f} CPU ms/s, "
              f"memory {statistics.mean(last[node].memory_mib for node in nodes):5.1f} MiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", type=int, nargs="+", metavar="SIZE",
                        help="adds SIZE times 1,200 satellites, 30 cells, 4 gateways and a region")
    parser.add_argument("--program", default=REPOSITORY / "build/release/skylease")
    parser.add_argument("--measured-s", type=int, default=20, help="default: %(default)s")
    arguments = parser.parse_args()
    for size in arguments.sizes:
        with tempfile.TemporaryDirectory() as name:
            directory = pathlib.Path(name)
            (directory / "scenario.toml").write_text(make_scenario(size, arguments.measured_s))
            samples = sample_run(arguments.program, directory, arguments.measured_s)
        print_roles(size, samples)


if __name__ == "__main__":
    main()
