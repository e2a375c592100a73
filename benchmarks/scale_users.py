#!/usr/bin/python3
"""Prints a scenario with FRACTION of each population's users, and the same network and faults."""

import argparse
from pathlib import Path

from shrink_scenario import format_scenario, load_scenario, scale_populations

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("user_fraction", type=float, metavar="FRACTION")
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    scale_populations(scenario, arguments.user_fraction)
    print(format_scenario(scenario))
