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
