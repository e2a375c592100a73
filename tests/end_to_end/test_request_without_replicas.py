"""A request gets an answer while its region has no quorum, or no replica at all."""

from collections.abc import Callable
from pathlib import Path

import pytest
from process_cluster import export_table

SCENARIO = """
run = { start = 2024-11-18T12:00:00Z, duration_s = 12, seed = 1 }
shells = [{ satellites = 48, planes = 1, inclination_deg = 0 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }]

[[populations]]
name = "users"
count = 1
area = { lat_deg = 0, lon_deg = 10, radius_km = 1 }
arrival_s = [4, 4]
"""
KILL = '[[faults]]\nat_s = 2\naction = "kill"\ntarget = "controller:0.{}"\n'


@pytest.mark.parametrize("kill_count", [2, 3])
def test_request_is_answered(run_skylease: Callable, tmp_path: Path, kill_count: int) -> None:
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO + "".join(map(KILL.format, range(kill_count))))
    output_directory = tmp_path / "output"
    run_skylease("simulate", scenario_path, "--output", output_directory)
    rows = export_table(run_skylease, output_directory, "admissions")
    assert rows[0]["event"] == "queued"
    deadline_ms = float(rows[0]["time_ms"]) + 5000
    assert any(row["event"] == "refused" and float(row["time_ms"]) <= deadline_ms for row in rows)
