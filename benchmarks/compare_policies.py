#!/usr/bin/python3
"""Prints the figures of docs/scheduler.md: simulates each scenario with each policy."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from shrink_scenario import format_scenario, load_scenario

VARIANTS = ["max-snr:1", "greedy:3", "price:3", "marginal:3", "joint:1", "joint:3"]
COLUMNS = ["Scenario", "Policy", "Links", "Geometric mean, Mbit/s", "5th percentile, Mbit/s",
           "Traffic over the bound", "Bound, Gbit/s", "Link changes", "Forced", "Violations"]


def simulate_scenario(options: argparse.Namespace, scenario: dict[str, Any], description: str,
                      *arguments: str) -> dict[str, Any]:
    """Returns the report of `scenario`. `arguments` are further options of `simulate`."""
    with tempfile.TemporaryDirectory() as directory:
        copy = Path(directory, "scenario.toml")
        copy.write_text(format_scenario(scenario))
        output_directory = Path(directory, "output")
        thread_options = ["--threads", str(options.threads)] if options.threads else []
        subprocess.run([options.program, "simulate", copy, "--output", output_directory, "--seed",
                        str(options.seed), *arguments, *thread_options], stdout=subprocess.DEVNULL)
        if not (output_directory / "report.json").exists():
            sys.exit(f"error: the simulation of {description} wrote no report")
        return json.loads((output_directory / "report.json").read_text())


def simulate_variant(options: argparse.Namespace, path: Path, policy: str,
                     max_links: int) -> dict[str, Any]:
    """Returns the report of the scenario at `path`, with `max_links` for every population."""
    scenario = load_scenario(path)
    for population in scenario["populations"]:
        population["max_links"] = max_links
    return simulate_scenario(options, scenario, f"{path} with {policy}:{max_links}",
                             "--policy", policy)


def format_figures(report: dict[str, Any]) -> list[str]:
    rates_kbps, traffic = report["user_rate_kbps"], report["traffic"]
    return [f"{rates_kbps['geometric_mean'] / 1000:.4g}", f"{rates_kbps['p5'] / 1000:.3g}",
            f"{traffic['share_of_bound']:.1%}", f"{traffic['bound_gbps']:.1f}",
            f"{report['link_changes_per_user_minute']:.2f}",
            f"{report['forced_link_changes_per_user_minute']:.2f}",
            str(sum(report["violations"].values()))]


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def parse_variant(text: str) -> tuple[str, int]:
    policy, max_links = text.split(":")
    return policy, int(max_links)


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--program", type=Path, default="build/release/skylease")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--threads", type=int, help="default: all cores")
    return parser


def main() -> int:
    parser = make_parser(__doc__)
    parser.add_argument("--variants", type=parse_variant, nargs="+", metavar="POLICY:LINKS",
                        default=list(map(parse_variant, VARIANTS)),
                        help=f"default: {' '.join(VARIANTS)}")
    options = parser.parse_args()
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    has_violations = False
    for path in options.scenarios:
        for policy, max_links in options.variants:
            report = simulate_variant(options, path, policy, max_links)
            print_row([f"`{path.stem}`", f"`{policy}`", str(max_links), *format_figures(report)])
            has_violations |= any(report["violations"].values())
    return int(has_violations)


if __name__ == "__main__":
    sys.exit(main())
