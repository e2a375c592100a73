"""Simulates seeds of the fault search, and compares the verdicts of the two checkers.

Exit status: 0 if they agree on every seed, 1 otherwise.
"""

import argparse
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .check import (
    Parameters,
    check_history,
    export_coverage,
    find_disagreements,
    has_uplink_minimums,
    read_report,
)
from .tables import export_history


def read_parameters(scenario_path: Path, report: dict) -> Parameters:
    scenario = tomllib.loads(scenario_path.read_text())
    zone_count = len({gateway["zone"] for gateway in scenario["gateways"]})
    return Parameters(
        report["duration_s"],
        report["warmup_s"],
        replica_count=5 if zone_count >= 5 else 3,
        has_radio_loss=any(entry.get("radio_loss") for entry in scenario.get("relay", [])),
        users_per_host=scenario["run"]["users_per_host"],
        gateway_count=len(scenario["gateways"]),
    )


def compare_seed(options: argparse.Namespace, seed: int) -> list[str]:
    """Returns the disagreements. The history stays in `options.output` only if there are any."""
    directory = options.output / f"{options.class_name}-{seed}"
    scenario_path = directory.with_suffix(".toml")
    program = options.build / "skylease"
    subprocess.run(
        [options.build / "fault_search", f"--class={options.class_name}", f"--seed={seed}"]
        + ["--change-share=0", "--write-scenario", scenario_path],
        check=True,
    )
    command = [program, "simulate", scenario_path, "--threads=1", "--output", directory]
    subprocess.run(command, capture_output=True)
    report = read_report(directory)
    history = export_history(program, [directory])
    coverage = export_coverage(program, [directory], [range(len(history.users))],
                               has_uplink=has_uplink_minimums(history))
    result = check_history(history, coverage, read_parameters(scenario_path, report))
    disagreements = find_disagreements(result, report)
    if count := result.count_violations().get("invalid_answer"):
        disagreements.append(f"invalid_answer: found {count}, report.json has no such counter")
    if not disagreements:
        shutil.rmtree(directory)
        scenario_path.unlink()
    return disagreements


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--class", dest="class_name", choices=["no-fault", "single", "several"], default="several"
    )
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("--output", type=Path, required=True, help="keeps the runs that differ")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    seeds = range(options.seed, options.seed + options.count)
    differing_count = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, disagreements in zip(seeds, pool.map(partial(compare_seed, options), seeds)):
            print(options.class_name, seed, "; ".join(disagreements) or "agree", flush=True)
            differing_count += bool(disagreements)
    print(f"{differing_count} of {len(seeds)} seeds differ")
    return 1 if differing_count else 0


if __name__ == "__main__":
    sys.exit(main())
