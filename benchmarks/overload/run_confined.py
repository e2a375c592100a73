#!/usr/bin/python3
"""Runs a scenario on a set of CPUs, and prints its verdict and the nodes' summed counters.

Example: run_confined.py scenario.toml --output out --cpus 0-1 --role-cpus controller,gateway=2
CPU numbers are indices into the CPUs that this script may use.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import time
from collections import ChainMap, Counter, defaultdict
from pathlib import Path

AVAILABLE_CPUS = sorted(os.sched_getaffinity(0))
ROLES = ("terminal-host", "access-node", "controller", "gateway", "registry")
COUNTER_NAMES = (
    "cpu_seconds_total", "requests_total", "reports_total", "reviews_total", "restores_total",
    "group_restores_total", "lost_links_total", "late_maps_total", "receipt_timeouts_total",
    "announced_grants_total", "withheld_maps_total", "no_gateway_maps_total", "map_sessions_total",
    "gateway_switches_total", "timeout_refusals_total", "overload_refusals_total",
    "session_resets_total", "planned_users_total", "forwarded_messages_total",
    "expired_messages_total")


def parse_cpus(text: str) -> set[int]:
    """Returns the CPUs with the indices of `text`, such as "0,2-5"."""
    cpus = set()
    for item in text.split(","):
        first, _, last = item.partition("-")
        cpus.update(AVAILABLE_CPUS[index] for index in range(int(first), int(last or first) + 1))
    return cpus


def parse_role_cpus(text: str) -> dict[str, set[int]]:
    roles, _, cpus = text.partition("=")
    return dict.fromkeys(roles.split(","), parse_cpus(cpus))


def read_busy_seconds(cpus: set[int]) -> float:
    tick_count = 0
    for line in Path("/proc/stat").read_text().splitlines():
        name, *values = line.split()
        if re.fullmatch(r"cpu\d+", name) and int(name[3:]) in cpus:
            tick_count += sum(map(int, values[:8])) - int(values[3]) - int(values[4])
    return tick_count / os.sysconf("SC_CLK_TCK")


def list_nodes(launcher_pid: int) -> list[tuple[int, str]]:
    """Returns the process identifier and the role of each child of `launcher_pid`."""
    nodes = []
    for path in Path(f"/proc/{launcher_pid}/task").glob("*/children"):
        for pid in path.read_text().split():
            try:
                nodes.append((int(pid), Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]))
            except (OSError, IndexError):
                pass  # The node has exited.
    return nodes


def read_own_seconds(launcher_pid: int) -> float:
    """Returns the CPU time of the launcher and of its running and reaped children."""
    tick_count = 0
    for pid in [launcher_pid, *(pid for pid, _ in list_nodes(launcher_pid))]:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            tick_count += sum(map(int, fields[11:15]))
        except OSError:
            pass
    return tick_count / os.sysconf("SC_CLK_TCK")


def set_affinities(launcher_pid: int, role_cpus: dict[str, set[int]]) -> None:
    for pid, role in list_nodes(launcher_pid):
        if role in role_cpus:
            with contextlib.suppress(OSError):  # The node has exited.
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), role_cpus[role])


def run_cluster(arguments: argparse.Namespace) -> None:
    role_cpus = dict(ChainMap(*arguments.role_cpus))
    all_cpus = arguments.cpus.union(*role_cpus.values())
    command = [arguments.program, "run", arguments.scenario, "--seed", str(arguments.seed),
               "--output", arguments.output, "--no-http", "--cpu-group-size", "0"]
    os.sched_setaffinity(0, arguments.cpus)
    samples = []
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
                          text=True) as launcher:
        for line in launcher.stderr:
            # The first line precedes time 0. A restarted node inherits the CPUs of the launcher.
            set_affinities(launcher.pid, role_cpus)
            if not line.startswith("["):
                continue
            print(line, end="", flush=True)
            if "admitted" in line or not samples:
                samples.append((time.monotonic(), read_busy_seconds(all_cpus),
                                read_own_seconds(launcher.pid)))
            if samples[-1][0] - samples[0][0] >= arguments.release_s:
                role_cpus = dict.fromkeys(ROLES, set(AVAILABLE_CPUS))
                set_affinities(launcher.pid, role_cpus)
    elapsed_s, busy_s, own_s = (last - first for first, last in zip(samples[0], samples[-1]))
    print(f"cores: cluster {own_s / elapsed_s:.2f}, other {(busy_s - own_s) / elapsed_s:.2f},"
          f" available {len(all_cpus)}")


def print_summary(output_directory: Path) -> None:
    report = json.loads((output_directory / "report.json").read_text())
    admissions = report["admissions"]
    print(f"valid={report['valid']} availability={report['min_rate_availability']}"
          f" admitted={admissions['admitted']} lag_p999_ms={report['generator_lag_ms']['p999']}"
          f" max_requests_per_answer={admissions['max_requests_per_answer']}")
    print("violations", {name: count for name, count in report["violations"].items() if count})
    causes = report["min_rate_user_epochs"]["lost_by_cause"]
    print("lost epochs", {name: count for name, count in causes.items() if count})
    sums: dict[str, Counter] = defaultdict(Counter)
    term_count = 0
    for path in (output_directory / "logs").iterdir():
        text = path.read_text(errors="replace")
        role = next((role for role in ROLES if path.name.replace("_", "-").startswith(role)), None)
        term_count += len(re.findall(r"leading term", text)) if role == "controller" else 0
        for line in re.findall(r"final metrics:(.*)", text):
            for name, value in re.findall(r"(\w+)=(\S+)", line):
                sums[role][name] += float(value)
    print("leaderships", term_count)
    for role in ROLES:
        print(role, " ".join(
            f"{name.removesuffix('_total')}={value:.{int(name.startswith('cpu'))}f}"
            for name, value in sums[role].items()
            if value and (name in COUNTER_NAMES or name.startswith("probe_"))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--output", required=True, help="output directory of the run")
    parser.add_argument("--program", default="build/release/skylease")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cpus", type=parse_cpus, required=True, help="such as 0,2-5")
    parser.add_argument("--role-cpus", type=parse_role_cpus, action="append", default=[],
                        help="ROLE,...=CPU,... moves those roles; repeatable")
    parser.add_argument("--release-s", type=float, default=float("inf"),
                        help="gives all nodes all CPUs at the first progress line after this time")
    arguments = parser.parse_args()
    run_cluster(arguments)
    print_summary(Path(arguments.output))


if __name__ == "__main__":
    main()
