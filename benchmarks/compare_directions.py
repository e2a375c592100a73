#!/usr/bin/python3
"""Prints the table of journal/uplink.md: paired grants against bounds of independent directions."""

import sys
from pathlib import Path
from typing import Any

from compare_policies import make_parser, print_row, simulate_scenario
from shrink_scenario import load_scenario

# Each population is divided into equal parts with these ratios of downlink to uplink demand.
RATIOS_BY_VARIANT = {
    "1:0": [(1, 0)],
    "4:1": [(4, 1)],
    "1:1": [(1, 1)],
    "mix": [(4, 1), (1, 1), (1, 4)],
}
COLUMNS = ["Scenario", "Demand", "Downlink bound, Gbit/s", "Delivered", "Uplink bound, Gbit/s",
           "Delivered", "Both", "Violations"]


def make_variant(path: Path, ratios: list[tuple[int, int]], duration_s: float) -> dict[str, Any]:
    """The direction with the higher demand gets the population's `demand_kbps`."""
    scenario = load_scenario(path)
    scenario["run"].update(duration_s=duration_s, warmup_s=duration_s / 3)
    scenario["populations"] = [
        population | {
            "name": f"{population['name']}-{index}",
            "count": population["count"] // len(ratios),
            "demand_kbps": population["demand_kbps"] * ratio[0] / max(ratio),
            "uplink_demand_kbps": population["demand_kbps"] * ratio[1] / max(ratio),
        }
        for population in scenario["populations"]
        for index, ratio in enumerate(ratios)
    ]
    return scenario


def format_figures(report: dict[str, Any]) -> list[str]:
    directions = list(report.get("directions", {"downlink": report["traffic"]}).values())
    cells = [cell for direction in directions
             for cell in (f"{direction['bound_gbps']:.1f}", f"{direction['share_of_bound']:.1%}")]
    delivered_gbps = sum(direction["sampled_delivered_gbps"] for direction in directions)
    bound_gbps = sum(direction["bound_gbps"] for direction in directions)
    return [*cells, "", ""][:4] + [f"{delivered_gbps / bound_gbps:.1%}",
                                   str(sum(report["violations"].values()))]


def main() -> int:
    parser = make_parser(__doc__)
    parser.add_argument("--duration-s", type=float, default=90)
    options = parser.parse_args()
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    has_violations = False
    for path in options.scenarios:
        for name, ratios in RATIOS_BY_VARIANT.items():
            scenario = make_variant(path, ratios, options.duration_s)
            report = simulate_scenario(options, scenario, f"{path} with {name}")
            print_row([f"`{path.stem}`", name, *format_figures(report)])
            has_violations |= any(report["violations"].values())
    return int(has_violations)


if __name__ == "__main__":
    sys.exit(main())
