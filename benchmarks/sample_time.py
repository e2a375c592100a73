#!/usr/bin/python3
"""Runs a skylease command and writes where its processes' time goes, by role, as CSV.

Each row covers one role and one interval. `user_s` is computation, and `system_s` is mostly sending
and receiving. `runnable_s` is time that threads waited for a CPU, and `disk_thread_count` the
threads in uninterruptible sleep at the end of the interval. The rest is waiting for a timer or a
message. `busiest_thread_s` is the CPU time of the role's busiest thread. The row `machine` has the
times of all CPUs, with the time that the hypervisor took as `runnable_s`.
"""

import argparse
import collections
import csv
import dataclasses
import os
import pathlib
import subprocess
import sys
import time

from sample_memory import find_process_tree

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


@dataclasses.dataclass
class Times:
    user_s: float = 0
    system_s: float = 0
    runnable_s: float = 0
    disk_thread_count: int = 0
    busiest_thread_s: float = 0
    thread_count: int = 0

    def add_interval(self, before: "Times", after: "Times") -> None:
        user_s, system_s = after.user_s - before.user_s, after.system_s - before.system_s
        self.user_s += user_s
        self.system_s += system_s
        self.runnable_s += after.runnable_s - before.runnable_s
        self.disk_thread_count += after.disk_thread_count
        self.busiest_thread_s = max(self.busiest_thread_s, user_s + system_s)
        self.thread_count += 1


def read_thread(path: pathlib.Path) -> Times:
    fields = (path / "stat").read_text().rpartition(")")[2].split()
    runnable_ns = int((path / "schedstat").read_text().split()[1])
    return Times(int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND,
                 runnable_ns / 1e9, int(fields[0] == "D"))


def read_machine() -> Times:
    fields = pathlib.Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, _, hard, soft, steal = (int(text) / TICKS_PER_SECOND for text in fields)
    return Times(user + nice, system + hard + soft, steal)


def read_threads(root_pid: int) -> dict[tuple[str, str], Times]:
    """Returns the times by role, which is a process's subcommand, and by thread."""
    threads = {("machine", ""): read_machine()}
    for process in find_process_tree(root_pid):
        try:
            role = (process / "cmdline").read_text().split("\0")[1]
            for thread in (process / "task").iterdir():
                threads[role, thread.name] = read_thread(thread)
        except (OSError, IndexError):
            continue  # The process has exited.
    return threads


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--interval-s", type=float, default=2, help="default: %(default)s")
    parser.add_argument("--output", type=argparse.FileType("w"), required=True, help="a CSV file")
    parser.add_argument("command", nargs="+", metavar="ARGUMENT", help="the command, after --")
    arguments = parser.parse_args()
    writer = csv.writer(arguments.output)
    writer.writerow(["start_unix_s", "interval_s", "role", *dataclasses.asdict(Times())])
    with subprocess.Popen(arguments.command) as process:
        previous, start_s = read_threads(process.pid), time.time()
        while True:
            try:
                return process.wait(timeout=arguments.interval_s)
            except subprocess.TimeoutExpired:
                current, end_s = read_threads(process.pid), time.time()
            roles: dict[str, Times] = collections.defaultdict(Times)
            for key, times in current.items():
                roles[key[0]].add_interval(previous.get(key, Times()), times)
            for role, times in sorted(roles.items()):
                values = (round(value, 3) for value in dataclasses.astuple(times))
                writer.writerow([round(start_s, 3), round(end_s - start_s, 3), role, *values])
            arguments.output.flush()
            previous, start_s = current, end_s


if __name__ == "__main__":
    sys.exit(main())
