"""A single link's higher minimum is admitted if it fits only on its present beam."""

import json
import subprocess

import pytest

SCENARIO = """
shells = [{ satellites = 96, planes = 1, inclination_deg = 0 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }]
run = { duration_s = 14 }
service_changes = [{ population = "site", at_s = [8, 8], min_rate_kbps = 211000 }]

[[populations]]
name = "site"
count = 1
min_rate_kbps = 210000
max_links = 1
demand_kbps = 1
arrival_s = [0, 0]
area = { lat_deg = 0, lon_deg = 10, radius_km = 1 }

[[populations]]
name = "town"  # It leaves no beam with room for the whole new minimum.
count = 500
min_rate_kbps = 2000
demand_kbps = 1
arrival_s = [2, 5]
area = { lat_deg = 0, lon_deg = 10, radius_km = 1 }
"""


@pytest.mark.parametrize("seed", ["1", "2"])
def test_increase_fits_beside_its_floor_under_many_satellites(program, tmp_path, seed):
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    report = json.loads(subprocess.check_output(
        [program, "simulate", path, "--seed", seed, "--json", "--output", tmp_path / "out"]))
    assert report["admissions"]["accepted_changes"] == 1
    assert report["min_rate_availability"] == 1
