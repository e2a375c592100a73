"""Makes a cheap copy of a scenario, with fewer users and access nodes."""

import tomllib
from pathlib import Path
from typing import Any

from scale_scenario import format_value

ACCESS_NODE_DIVISOR = 5
RECOVERY_S = 15


def merge_file(path, scenario, merged_paths):
    """Merges the file at the absolute `path` into `scenario`, after the files that it includes."""
    if path in merged_paths:
        return
    merged_paths.add(path)
    sections = tomllib.loads(path.read_text())
    for include in sections.pop("include", []):
        merge_file((path.parent / include).resolve(), scenario, merged_paths)
    for name, section in sections.items():
        if isinstance(section, dict):
            scenario.setdefault(name, {}).update(section)
            continue
        for entry in section:
            if "path" in entry:
                entry["path"] = str(path.parent / entry["path"])
        scenario.setdefault(name, []).extend(section)


def load_scenario(path: Path) -> dict[str, Any]:
    """Returns the sections of the file at `path` and of those that it includes."""
    scenario: dict[str, Any] = {}
    merge_file(path.resolve(), scenario, set())
    return scenario


def format_scenario(scenario: dict[str, Any]) -> str:
    return "".join(f"{name} = {format_value(section)}\n" for name, section in scenario.items())


def scale_populations(scenario: dict[str, Any], user_fraction: float) -> None:
    for population in scenario["populations"]:
        for key in population.keys() & {"count", "vehicles"}:
            population[key] = max(1, round(population[key] * user_fraction))


def shrink_scenario(path, user_fraction):
    """Returns the TOML text of a copy that ends soon after its first fault."""
    scenario = load_scenario(path)
    scale_populations(scenario, user_fraction)
    for shell in scenario["shells"]:
        shell["satellites"] //= ACCESS_NODE_DIVISOR
    for cells in scenario["ground_cells"]:
        if "filter" in cells:
            cells["filter"]["max_count"] //= ACCESS_NODE_DIVISOR
    if faults := scenario.get("faults"):
        first_fault_s = min(fault["at_s"] for fault in faults)
        scenario["faults"] = [fault for fault in faults if fault["at_s"] == first_fault_s]
        for fault in scenario["faults"]:
            # The smaller shell lacks a satellite's name. A target can also be a list.
            if "satellite:" in str(fault["target"]):
                fault["target"] = f"busiest:{scenario['populations'][-1]['name']}"
        scenario["run"]["duration_s"] = round(first_fault_s + RECOVERY_S)
    return format_scenario(scenario)
