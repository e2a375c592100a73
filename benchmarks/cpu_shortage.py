"""Confines a running cluster to a few CPUs for some seconds, and prints how its minimums recover.

Example: python3 benchmarks/cpu_shortage.py scenarios/zanthe.toml --output out
"""

import argparse
import csv
import math
import os
import re
import subprocess
import time
from collections import Counter

EPOCH_MS = 100
EPOCHS_PER_LINE = 5
REPORTED_RECOVERY_S = 5


def confine_children(parent_pid: int, cpu_count: int, duration_s: float) -> None:
    pids = map(int, subprocess.check_output(["pgrep", "--parent", str(parent_pid)]).split())
    affinities = {pid: os.sched_getaffinity(pid) for pid in pids}
    cpus = sorted(os.sched_getaffinity(0))[:cpu_count]
    for pid in affinities:
        os.sched_setaffinity(pid, cpus)
    time.sleep(duration_s)
    for pid, affinity in affinities.items():
        os.sched_setaffinity(pid, affinity)


def run_cluster(arguments: argparse.Namespace) -> float:
    """Returns the time of the run, in seconds, at which the shortage ended."""
    command = [arguments.program, "run", arguments.scenario, "--seed", str(arguments.seed),
               "--output", arguments.output]
    end_s = None
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as launcher:
        assert launcher.stderr is not None
        for line in launcher.stderr:
            print(line, end="", flush=True)
            progress = re.match(r"\[ *([0-9.]+) ", line)
            if end_s is None and progress and float(progress[1]) >= arguments.at_s:
                start = time.monotonic()
                confine_children(launcher.pid, arguments.cpus, arguments.duration_s)
                end_s = float(progress[1]) + time.monotonic() - start
    if end_s is None:
        raise SystemExit(f"the run ended before --at-s {arguments.at_s}")
    return end_s


def count_unserved_minimums(arguments: argparse.Namespace) -> Counter[int]:
    """Returns the number of users under their minimum, by epoch."""
    table = subprocess.check_output([arguments.program, "export", arguments.output, "outages"],
                                    text=True)
    counts: Counter[int] = Counter()
    for row in csv.DictReader(table.splitlines()):
        counts.update(range(round(float(row["start_ms"]) / EPOCH_MS),
                            round(float(row["end_ms"]) / EPOCH_MS)))
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("scenario", help="a scenario that kills no node during the shortage")
    parser.add_argument("--output", required=True, help="output directory of the run")
    parser.add_argument("--program", default="build/release/skylease", help="executable")
    parser.add_argument("--seed", type=int, default=1, help="seed of the run")
    parser.add_argument("--at-s", type=float, default=22, help="earliest start of the shortage")
    parser.add_argument("--duration-s", type=float, default=5, help="length of the shortage")
    parser.add_argument("--cpus", type=int, default=4, help="number of CPUs that remain")
    arguments = parser.parse_args()
    end_epoch = math.ceil(run_cluster(arguments) * 1000 / EPOCH_MS)
    counts = count_unserved_minimums(arguments)
    for offset in range(0, REPORTED_RECOVERY_S * 1000 // EPOCH_MS + 1, EPOCHS_PER_LINE):
        print(f"{offset * EPOCH_MS / 1000:.1f} s after the shortage:"
              f" {counts[end_epoch + offset]} minimums unserved")


if __name__ == "__main__":
    main()
