"""Admitted minimums that one failure suspends, and requests that are refused although they fit."""

import json
import subprocess

from expected_failure import assert_promise, mark_known_issue
from test_full_beams import FULL_AREA

SHIPS = """
shells = [{ satellites = 1200, planes = 40, phasing = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 30 }]
run = { start = 2024-11-18T12:00:00Z }

[[populations]]
name = "ships"
count = 1200
min_rate_kbps = 2000
area = { lat_deg = -4, lon_deg = 30, radius_km = 20 }
"""
SHARED_BACKUP_CELL = """
shells = [{ satellites = 8, planes = 1, inclination_deg = 0 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }]
ground_cells = [
  { name = "south", lat_deg = 59.85, lon_deg = 10 },
  { name = "middle", lat_deg = 60, lon_deg = 10 },
  { name = "north", lat_deg = 60.15, lon_deg = 10 },
]
faults = [
  { at_s = 8, action = "kill", target = "cell:north", duration_s = 2 },
  { at_s = 13, action = "kill", target = "controller:*" },
  { at_s = 14, action = "kill", target = "cell:south" },
]
run = { duration_s = 45 }
""" + "".join(f"""
[[populations]]
name = "{name}"
count = 180
min_rate_kbps = 2000
arrival_s = [{arrival_s}, {arrival_s + 1}]
area = {{ lat_deg = {lat_deg}, lon_deg = 10, radius_km = 0.01 }}
""" for name, lat_deg, arrival_s in (("north", 60.08, 0), ("south", 59.92, 3)))


def run_scenario(program, directory, command, text, *options):
    path = directory / "scenario.toml"
    path.write_text(text)
    result = subprocess.run([program, command, path, "--json", *options], capture_output=True)
    assert result.returncode in (0, 1), result.stderr
    return json.loads(result.stdout)


@mark_known_issue("minimums leave a full beam only after another has found no room")
def test_one_failure_suspends_nobody_in_a_full_area(program, tmp_path):
    report = run_scenario(program, tmp_path, "simulate", FULL_AREA, "--output", tmp_path / "out")
    lost_epochs = report["min_rate_user_epochs"]["lost_by_cause"]
    assert_promise(not lost_epochs.get("suspended"), lost_epochs)


@mark_known_issue("the forecast admits under 80% of what fits")
def test_forecast_admits_most_of_the_optimum(program, tmp_path):
    estimate = run_scenario(program, tmp_path, "capacity", SHIPS, "--population", "ships",
                            "--optimum", "--horizon-h", "0")
    assert_promise(estimate["capacity"] >= 0.8 * estimate["optimum"]["same_distribution"],
                   estimate)


@mark_known_issue("only a leader returns minimums from their backup cell")
def test_cell_failure_without_leader_soon_after_a_cell_restart(program, tmp_path):
    report = run_scenario(program, tmp_path, "simulate", SHARED_BACKUP_CELL,
                          "--output", tmp_path / "out")
    assert report["admissions"]["admitted_minimums"] == 360
    lost_epochs = report["min_rate_user_epochs"]["lost"]
    # Each of the two cell failures may interrupt 180 minimums for 20 epochs.
    assert_promise(lost_epochs <= 2 * 180 * 20, report["min_rate_user_epochs"])
