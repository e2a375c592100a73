"""Simulates variants of a scenario with several seeds, and prints one Markdown table per sweep.

Example: python3 benchmarks/sweep_tunables.py mechanisms --seeds 1 2 3
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIO_DIRECTORY = Path(__file__).resolve().parent / "scenarios"
COUNTER_PATTERN = re.compile(
    r'^D \S+ (.+) metrics .*"(plan_bytes_total|announced_grants_total)": ([^,}]+)', re.MULTILINE
)
CONTROLLER_OUTAGE = (
    'faults = [{at_s = 25.03, action = "kill", target = "controller:*", duration_s = 10}]'
)


def make_variant(file_name, *lines, **tunables):
    """Returns a scenario that includes `file_name`, with more TOML `lines` and [scheduler] keys."""
    include = f"include = [{json.dumps(str(SCENARIO_DIRECTORY / file_name))}]"
    keys = [f"scheduler.{key} = {json.dumps(value)}" for key, value in tunables.items()]
    return "\n".join([include, *lines, *keys])


def make_mechanism_variant(protection):
    return make_variant(
        "satellite-faults.toml",
        f'population_defaults.protection = "{protection or "shared"}"',
        protection_grants=protection is not None,
    )


SWEEPS = {
    "mechanisms": {
        "Claims only": make_mechanism_variant(None),
        "Shared copies": make_mechanism_variant("shared"),
        "Dedicated copies": make_mechanism_variant("dedicated"),
    },
    "fade_margin_db": {
        margin_db: make_variant("rain.toml", fade_margin_db=margin_db) for margin_db in (0, 1, 2, 4)
    },
    "grant_epochs": {
        f"{min_rate_epochs}, {best_effort_epochs}, {radio_loss:.0%}": make_variant(
            "satellite-faults.toml",
            f"relay = [{{radio_loss = {radio_loss}}}]",
            min_rate_grant_epochs=min_rate_epochs,
            best_effort_grant_epochs=best_effort_epochs,
        )
        for radio_loss in (0, 0.01)
        for min_rate_epochs, best_effort_epochs in ((1, 1), (2, 1), (3, 1), (5, 1), (3, 2))
    },
    "lease_epochs": {
        epochs: make_variant("city-and-towns.toml", CONTROLLER_OUTAGE, lease_epochs=epochs)
        for epochs in (30, 150, 300)
    },
}


def get_restore_ms(report, service, statistic):
    """Returns the greater `statistic` of unplanned restores with and without a controller fault."""
    kinds = report["restore_ms"][service]
    return max(kinds[kind][statistic] for kind in ("unplanned", "unplanned_with_controller_fault"))


def get_availability(report, population):
    return report["populations"][population]["min_rate_availability"]


# Each column is a title, a format, the aggregate over seeds, and a report's value.
COLUMNS = [
    ("Minimums", ",.0f", statistics.mean, lambda report: report["admissions"]["admitted_minimums"]),
    ("City", ".3%", statistics.mean, lambda report: get_availability(report, "city")),
    ("Towns", ".3%", statistics.mean, lambda report: get_availability(report, "towns")),
    ("Restore p99", ",.0f", max, lambda report: get_restore_ms(report, "min_rate", "p99")),
    ("Restore max", ",.0f", max, lambda report: get_restore_ms(report, "min_rate", "max")),
    ("Best effort max", ",.0f", max, lambda report: get_restore_ms(report, "best_effort", "max")),
    ("Violations", ",", sum, lambda report: sum(report["violations"].values())),
    ("Gbit/s", ".2f", statistics.mean, lambda report: report["traffic"]["delivered_gbps"]),
    ("Link changes", ".2f", statistics.mean, lambda report: report["link_changes_per_user_minute"]),
    ("Plan kB/s", ",.0f", statistics.mean, lambda report: report["plan_bytes_per_s"] / 1e3),
    ("Grants/s", ",.0f", statistics.mean, lambda report: report["announced_grants_per_s"]),
]


def sum_counters(log_text):
    """Sums each counter over all nodes. A decrease means that the node restarted from 0."""
    totals, previous_values = Counter(), Counter()
    for node, name, text in COUNTER_PATTERN.findall(log_text):
        value, previous = float(text), previous_values[node, name]
        totals[name] += value - previous if value >= previous else value
        previous_values[node, name] = value
    return totals


def simulate_variant(program, scenario_text, seed):
    """Returns the run's report, with the mean rate of each counter added as `NAME_per_s`."""
    with tempfile.TemporaryDirectory() as directory:
        scenario, output_directory = Path(directory, "variant.toml"), Path(directory, "output")
        scenario.write_text(scenario_text)
        command = [program, "simulate", scenario, "--output", output_directory, f"--seed={seed}"]
        result = subprocess.run(
            [*command, "--threads=1", "--log-level=debug", "--json"], capture_output=True, text=True
        )
        # Exit status 1 reports violations, which are a result of the sweep.
        if result.returncode not in (0, 1):
            raise RuntimeError(f"simulate exited with status {result.returncode}: {result.stderr}")
        totals = sum_counters((output_directory / "logs/simulation.log").read_text())
    report = json.loads(result.stdout)
    for name, total in totals.items():
        report[name.replace("_total", "_per_s")] = total / report["duration_s"]
    return report


def print_row(cells):
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def run_sweep(name, arguments):
    print_row([name, *(title for title, *_ in COLUMNS)])
    print("|---" * (len(COLUMNS) + 1) + "|")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        rows = {
            label: [
                pool.submit(simulate_variant, arguments.program, text, seed)
                for seed in arguments.seeds
            ]
            for label, text in SWEEPS[name].items()
        }
        for label, futures in rows.items():
            reports = [future.result() for future in futures]
            cells = [
                format(aggregate(map(get_value, reports)), number_format)
                for _, number_format, aggregate, get_value in COLUMNS
            ]
            print_row([label, *cells])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweeps", nargs="+", choices=SWEEPS)
    parser.add_argument("--program", default="build/release/skylease")
    parser.add_argument("--seeds", nargs="+", type=int, default=[101, 102, 103])
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel simulations")
    arguments = parser.parse_args()
    for name in arguments.sweeps:
        run_sweep(name, arguments)
        print()


if __name__ == "__main__":
    main()
