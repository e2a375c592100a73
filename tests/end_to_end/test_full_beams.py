"""A minimum whose beams are full gets room from minimums that have another beam."""

import csv

import pytest

FULL_AREA = """
shells = [{ satellites = 48, planes = 1, inclination_deg = 0 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }]
run = { duration_s = 215 }
scheduler = { fade_margin_db = 0 }

[[populations]]
name = "town"
count = 3000
min_rate_kbps = 1000
demand_kbps = 1
arrival_s = [0, 0.5]
area = { lat_deg = 0, lon_deg = 10, radius_km = 60 }
""" + "".join(f"""
[[faults]]
at_s = {time_s}
action = "kill"
target = "busiest:town"
duration_s = 4
""" for time_s in range(13, 210, 15))


@pytest.mark.parametrize("seed", [2, 5, 7])
def test_no_suspension_lasts_until_the_failed_satellite_returns(run_skylease, tmp_path, seed):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(FULL_AREA)
    run_skylease("simulate", scenario, "--seed", seed, "--output", tmp_path / "output")
    table = run_skylease("export", tmp_path / "output", "outages").stdout
    rows = csv.DictReader(table.splitlines())
    assert max(int(row["end_ms"]) - int(row["start_ms"]) for row in rows) <= 2000
