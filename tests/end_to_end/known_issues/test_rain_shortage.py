"""A shortage among tens of thousands of one host's minimums, on real processes."""

import json
import subprocess

from expected_failure import assert_promise, mark_known_issue

SCENARIO = """
radio = { elevation_mask_deg = 10 }
run = { start = 2024-11-18T12:00:00Z, duration_s = 17 }
shells = [{ satellites = 72, planes = 8, phasing = 1, altitude_km = 1800, inclination_deg = 55 }]
gateways = [
  { lat_deg = 38.87, lon_deg = -9.28 },
  { lat_deg = 43.43, lon_deg = 1.5 },
  { lat_deg = 50.05, lon_deg = -5.18 },
]

[[populations]]
count = 30000
area = { lat_deg = 41.3, lon_deg = -9, radius_km = 5 }
min_rate_kbps = 16
demand_kbps = 16
arrival_s = [0, 2]

[[fades]]
start_s = 8
end_s = 16
area = { lat_deg = 41.3, lon_deg = -9, radius_km = 60 }
loss_db = 13
"""


@mark_known_issue("a host needs most of a second to search for 26,500 minimums")
def test_rain_over_small_minimums_keeps_promises(program, tmp_path):
    scenario, output_directory = tmp_path / "rain.toml", tmp_path / "out"
    scenario.write_text(SCENARIO)
    result = subprocess.run([program, "run", scenario, "--output", output_directory, "--no-http"])
    assert result.returncode in (0, 1, 3)
    violations = json.loads((output_directory / "report.json").read_text())["violations"]
    assert_promise(not any(violations.values()), violations)
