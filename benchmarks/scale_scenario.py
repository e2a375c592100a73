#!/usr/bin/python3
"""Prints zanthe-10x.toml without its faults, scaled to SIZE times 2 million users."""

import argparse
import datetime
import json
import pathlib
import tomllib

SCENARIO_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent / "scenarios"
SOURCE_FILES = ("base/sites-10x.toml", "base/users.toml", "base/cities.toml", "zanthe-10x.toml")
SOURCE_SIZE = 10
SOURCE_RAMP_S = 10
LISTED_GATEWAY_COUNT = 40


def read_scenario(name):
    return tomllib.loads((SCENARIO_DIRECTORY / name).read_text())


def format_value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(value[key])}" for key in value) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    if isinstance(value, datetime.datetime):
        return value.isoformat()
    return json.dumps(value)


def make_tables(size, ramp_s, satellite_count=None):
    """Returns the arrays of tables of the scaled scenario, by name."""
    def scale_count(table, key):
        table[key] = max(1, round(table[key] * size / SOURCE_SIZE))

    tables = {name: [] for name in ("shells", "gateways", "ground_cells", "populations", "fades")}
    for source in map(read_scenario, SOURCE_FILES):
        for name, entries in tables.items():
            entries += source.get(name, [])

    (shell,) = tables["shells"]
    source_satellite_count = shell["satellites"]
    scale_count(shell, "satellites")
    shell["satellites"] = satellite_count or shell["satellites"]
    ideal_plane_count = shell["planes"] * (shell["satellites"] / source_satellite_count) ** 0.5
    divisors = [count for count in range(1, 1000) if shell["satellites"] % count == 0]
    shell["planes"] = min(divisors, key=lambda count: abs(count - ideal_plane_count))

    listed_gateways, city_gateways = tables["gateways"]
    listed_gateways["path"] = str(SCENARIO_DIRECTORY / "base" / listed_gateways["path"])
    city_gateways["filter"]["max_count"] = round(LISTED_GATEWAY_COUNT * (size - 1))
    if city_gateways["filter"]["max_count"] <= 0:
        tables["gateways"].pop()

    scale_count(tables["ground_cells"][0]["filter"], "max_count")
    for population in tables["populations"]:
        for key in population.keys() & {"count", "vehicles"}:
            scale_count(population, key)
        if population.get("arrival_s") == [0, SOURCE_RAMP_S]:
            population["arrival_s"] = [0, ramp_s]
    return tables


def format_scenario(tables):
    lines = [f"include = {format_value([str(SCENARIO_DIRECTORY / 'base/run.toml')])}"]
    for name, entries in tables.items():
        for table in entries:
            lines += ["", f"[[{name}]]", *(f"{key} = {format_value(table[key])}" for key in table)]
    return "\n".join(lines)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", type=float, metavar="SIZE")
    parser.add_argument("--ramp-s", type=float, default=SOURCE_RAMP_S,
                        help="seconds over which the users arrive (default: %(default)s)")
    arguments = parser.parse_args()
    print(format_scenario(make_tables(arguments.size, arguments.ramp_s)))


if __name__ == "__main__":
    main()
