"""Checks the promises on the exported tables of a run.

Exit status: 0 promises kept, 1 a violation or a disagreement with report.json, 2 bad input.
"""

import argparse
import os
import subprocess
import sys

from .check import (
    Parameters,
    check_history,
    export_coverage,
    find_disagreements,
    has_uplink_minimums,
    list_user_ranges,
    read_report,
)
from .tables import export_history


def parse_user_range(text):
    first, last = map(int, text.split("-"))
    if first > last:
        raise ValueError(text)
    return range(first, last + 1)


def parse_count(text):
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


def make_parser():
    parser = argparse.ArgumentParser(
        prog="python3 -m tests.independent",
        description=__doc__,
        epilog="Example: %(prog)s out --users 0-9999 --users 1990000-1999999",
    )
    parser.add_argument("directories", nargs="+", metavar="DIR", help="one per machine")
    parser.add_argument("--program", default="build/release/skylease", help="default: %(default)s")
    parser.add_argument(
        "--users",
        type=parse_user_range,
        action="append",
        metavar="A-B",
        help="check the deadlines of these users only; safety checks always read all rows",
    )
    parser.add_argument("--max-links", type=int, default=3, help="default: 3")
    parser.add_argument(
        "--replicas", type=int, default=5, help="per region: 5 (default), or 3 with under 5 zones"
    )
    parser.add_argument(
        "--users-per-host",
        type=parse_count,
        default=Parameters.users_per_host,
        help="run.users_per_host of the scenario; default: %(default)s",
    )
    parser.add_argument(
        "--gateways", type=parse_count, help="the number of gateways; needed if all fail at once"
    )
    parser.add_argument(
        "--radio-loss", action="store_true", help="the scenario has radio_loss, which delays maps"
    )
    parser.add_argument(
        "--jobs",
        type=parse_count,
        default=len(os.sched_getaffinity(0)),
        help="parallel processes; default: one per core",
    )
    return parser


def check_directories(options):
    report = read_report(options.directories[0])
    parameters = Parameters(
        report["duration_s"],
        report["warmup_s"],
        options.max_links,
        options.replicas,
        options.radio_loss,
        report["simulated"],
        options.users_per_host,
        options.gateways,
    )
    history = export_history(options.program, options.directories, options.jobs)
    print(f"read {len(history.users)} users and {len(history.grants)} grant rows", flush=True)
    user_ranges = list_user_ranges(history.users.user, options.users)
    coverage = export_coverage(options.program, options.directories, user_ranges, options.jobs,
                               has_uplink_minimums(history))
    result = check_history(history, coverage, parameters, options.jobs)
    for title, values in {
        "service checks": result.findings.counts,
        "measures": result.compute_availabilities(),
        "excused": result.findings.excused,
    }.items():
        print(f"{title}:", ", ".join(f"{key} {value}" for key, value in values.items()) or "none")
    print(result.format_violations())
    disagreements = find_disagreements(result, report)
    print("\n".join(disagreements) or "no disagreement with report.json")
    return 1 if disagreements or result.count_violations() else 0


def main():
    parser = make_parser()
    try:
        return check_directories(parser.parse_args())
    except (OSError, subprocess.CalledProcessError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    sys.exit(main())
