#!/usr/bin/python3
"""Runs a skylease command and prints its processes' anonymous memory by role, at an interval."""

import argparse
import collections
import pathlib
import re
import subprocess
import sys
import time


def find_process_tree(root_pid):
    """Returns the /proc directories of `root_pid` and its descendants."""
    children = collections.defaultdict(list)
    for path in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            parent_pid = int((path / "stat").read_text().rpartition(")")[2].split()[1])
        except OSError:
            continue  # The process has exited.
        children[parent_pid].append(int(path.name))
    pids = [root_pid]
    for pid in pids:
        pids += children[pid]
    return [pathlib.Path(f"/proc/{pid}") for pid in pids]


def measure_memory_kib(root_pid):
    """Returns the resident anonymous memory by role, which is a process's subcommand."""
    memory_kib = collections.Counter()
    for path in find_process_tree(root_pid):
        try:
            arguments = (path / "cmdline").read_text().split("\0")
            match = re.search(r"RssAnon:\s*(\d+)", (path / "status").read_text())
        except OSError:
            continue
        if match and len(arguments) > 1:
            memory_kib[arguments[1]] += int(match[1])
    return memory_kib


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval-s", type=float, default=60, help="default: %(default)s")
    parser.add_argument("command", nargs="+", metavar="ARGUMENT", help="the command, after --")
    arguments = parser.parse_args()
    start_s = time.monotonic()
    with subprocess.Popen(arguments.command) as process:
        while True:
            try:
                return process.wait(timeout=arguments.interval_s)
            except subprocess.TimeoutExpired:
                roles = sorted(measure_memory_kib(process.pid).items())
                print(f"memory after {time.monotonic() - start_s:.0f} s, MiB:",
                      ", ".join(f"{role} {kib / 1024:.1f}" for role, kib in roles), flush=True)


if __name__ == "__main__":
    sys.exit(main())
