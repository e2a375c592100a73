"""Minimums with one link fill the only other cell of the users of a cell that fails."""

import json
from collections.abc import Callable
from pathlib import Path

NETWORK = """
run = { start = 2024-11-18T12:00:00Z, duration_s = 16, seed = 1 }
shells = [{ satellites = 24, planes = 1, inclination_deg = 0, altitude_km = 1000 }]
gateways = [{ lat_deg = 55, lon_deg = 10 }, { lat_deg = 55, lon_deg = 12 }]
ground_cells = [
  { name = "south", lat_deg = 59.85, lon_deg = 10 },
  { name = "middle", lat_deg = 60, lon_deg = 10 },
  { name = "north", lat_deg = 60.15, lon_deg = 10 },
]
faults = [{ at_s = 8.05, action = "kill", target = "cell:south" }]
"""
POPULATION = """
[[populations]]
name = "{name}"
count = 200
area = {{ lat_deg = {lat_deg}, lon_deg = 10, radius_km = 0.01 }}
min_rate_kbps = 2000
require_protection = true
max_links = 1
demand_kbps = 1
arrival_s = {arrival_s}
"""


def test_minimums_make_room_after_a_cell_failure(run_skylease: Callable, tmp_path: Path) -> None:
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(
        NETWORK + POPULATION.format(name="north", lat_deg=60.08, arrival_s=[0, 2])
        + POPULATION.format(name="south", lat_deg=59.92, arrival_s=[3, 5]))
    output_directory = tmp_path / "output"
    run_skylease("simulate", scenario_path, "--output", output_directory)
    report = json.loads((output_directory / "report.json").read_text())
    restores = report["restore_ms"]["min_rate"]["unplanned"]
    assert restores["count"] > 100
    assert restores["max"] < 2000
