"""Minimums with one link, under two equal cells and no satellite."""

from collections import Counter

from expected_failure import assert_promise, mark_known_issue
from process_cluster import export_table

SCENARIO = """
run = { start = 2024-11-18T12:00:00Z, duration_s = 20, seed = 1 }
shells = [{ satellites = 24, planes = 1, inclination_deg = 0, altitude_km = 1000 }]
gateways = [{ lat_deg = 55, lon_deg = 10 }]
ground_cells = [{ lat_deg = 60, lon_deg = 10 }, { lat_deg = 60.01, lon_deg = 10 }]

[[populations]]
count = 100
area = { lat_deg = 59.95, lon_deg = 10, radius_km = 0.01 }
min_rate_kbps = 256
max_links = 1
demand_kbps = 20000
arrival_s = [0, 2]
"""


@mark_known_issue("minimums stay on their nearest cell, whatever their demand", strict=True)
def test_single_links_use_both_cells(run_skylease, tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    run_skylease("simulate", scenario_path, "--output", tmp_path / "output")
    rates_bps = Counter()
    for row in export_table(run_skylease, tmp_path / "output", "grants"):
        if row["adopted"] == "1" and int(row["start_epoch"]) <= 190 < int(row["end_epoch"]):
            rates_bps[row["access_node"]] += int(row["rate_bps"])
    assert rates_bps.total() > 0
    assert_promise(max(rates_bps.values()) < 0.9 * rates_bps.total(), rates_bps)
