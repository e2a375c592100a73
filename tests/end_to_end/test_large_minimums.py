"""Minimums that take much of a beam or feeder link are served whenever they were admitted."""

import csv
import json

import pytest

EQUATORIAL_GATEWAYS = """
gateways = [
  { lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 },
]
"""
# Each population has the same geometry at another phase. Five satellites carry five whole minimums,
# and the sixth in the remainders of their feeder links.
FULL_FEEDERS = EQUATORIAL_GATEWAYS + """
payloads = [{ name = "p", feeder_gbps = 0.1 }]
shells = [{ satellites = 72, planes = 1, inclination_deg = 0, payload = "p" }]
run = { duration_s = 90 }
""" + "".join(f"""
[[populations]]
name = "ships{index}"
count = 6
min_rate_kbps = 52000
demand_kbps = 52000
area = {{ lat_deg = 0, lon_deg = {-170 + 50.7 * index}, radius_km = 1 }}
arrival_s = [0, 3]
""" for index in range(7))
# The town's floors spread over all beams. The satellite with the most trunks fails.
FULL_TOWN = """
shells = [{{ satellites = 1200, planes = 40, phasing = 1 }}]
gateways = [{{ lat_deg = 38, lon_deg = -9 }}, {{ lat_deg = 48, lon_deg = 2 }}]
faults = [{{ at_s = 20, action = "kill", target = "busiest:trunks", duration_s = 6 }}]
run = {{ duration_s = 40 }}

[[populations]]
name = "town"
count = 2500
min_rate_kbps = 1000
demand_kbps = 1000
area = {{ lat_deg = 41, lon_deg = -4, radius_km = 1 }}
arrival_s = [0, 2]

[[populations]]
name = "trunks"
count = 4
min_rate_kbps = {min_rate_kbps}
demand_kbps = {min_rate_kbps}
max_links = {max_links}
require_protection = true
area = {{ lat_deg = 41, lon_deg = -4, radius_km = 1 }}
arrival_s = [3, 5]
"""


@pytest.fixture
def simulate_scenario(run_skylease, tmp_path):
    """Returns the number of admitted minimums, and the most seconds that one of them lost."""
    def simulate(text, seed):
        scenario = tmp_path / "scenario.toml"
        scenario.write_text(text)
        output_directory = tmp_path / "output"
        report = json.loads(run_skylease("simulate", scenario, "--seed", seed, "--json",
                                         "--output", output_directory).stdout)
        lost_ms = {}
        table = run_skylease("export", output_directory, "outages").stdout
        for row in csv.DictReader(table.splitlines()):
            duration_ms = float(row["end_ms"] or "inf") - float(row["start_ms"])
            lost_ms[row["user"]] = lost_ms.get(row["user"], 0) + duration_ms
        return report["admissions"]["admitted_minimums"], max(lost_ms.values(), default=0) / 1000
    return simulate


@pytest.mark.parametrize("seed", [1, 2])
def test_split_minimum_uses_the_remainders_of_feeder_links(simulate_scenario, seed):
    admitted_count, max_lost_s = simulate_scenario(FULL_FEEDERS, seed)
    assert admitted_count == 42
    assert max_lost_s < 1


@pytest.mark.parametrize("min_rate_kbps, max_links", [(250_000, 1), (400_000, 2)])
def test_small_floors_make_room_for_large_ones(simulate_scenario, min_rate_kbps, max_links):
    text = FULL_TOWN.format(min_rate_kbps=min_rate_kbps, max_links=max_links)
    admitted_count, max_lost_s = simulate_scenario(text, seed=1)
    assert admitted_count >= 2503
    assert max_lost_s < 1
