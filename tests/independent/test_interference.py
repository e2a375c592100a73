"""Both checkers judge full beams under each frequency plan."""

import subprocess

import pytest

from .check import Parameters, check_history, export_coverage, read_report
from .tables import export_history

SCENARIO = """
run = { start = 2024-11-18T12:00:00Z, duration_s = 10, warmup_s = 3 }
shells = [{ satellites = 400, planes = 20, phasing = 1 }]
gateways = [{ lat_deg = 18, lon_deg = -66 }]

[[populations]]
count = 200
area = { lat_deg = 18, lon_deg = -70, radius_km = 1000 }
min_rate_share = 0.5
min_rate_kbps = 2000
demand_kbps = 400000
activity = "always"
"""


def simulate_and_check(program, directory, frequency_plan):
    """Returns the report, the independent result and the fraction of grant-epochs jammed."""
    scenario, output_directory = directory / "scenario.toml", directory / "out"
    scenario.write_text(f'radio.frequency_plan = "{frequency_plan}"{SCENARIO}')
    subprocess.run([program, "simulate", scenario, "--output", output_directory], timeout=600)
    report = read_report(output_directory)
    history = export_history(program, [output_directory])
    coverage = export_coverage(program, [output_directory], [range(len(history.users))])
    parameters = Parameters(report["duration_s"], report["warmup_s"], is_simulated=True)
    jammed, grants = history.interference, history.grants.query("unit_count > 0")
    jammed_count = (jammed.end_epoch - jammed.start_epoch).sum()
    assert jammed_count == report["interfered_grant_epochs"]
    fraction = jammed_count / (grants.end_epoch - grants.start_epoch).sum()
    return report, check_history(history, coverage, parameters), fraction


def test_eight_colours_jam_no_grant(program, tmp_path):
    report, result, jammed_fraction = simulate_and_check(program, tmp_path, "eight_colours")
    assert jammed_fraction == 0
    assert not any(report["violations"].values())
    assert result.count_violations() == {}


def test_one_colour_jams_most_grants(program, tmp_path):
    report, result, jammed_fraction = simulate_and_check(program, tmp_path, "one_colour")
    assert jammed_fraction > 0.8
    assert report["violations"]["unserved_minimum"] > 50
    assert result.count_violations()["unserved_minimum"] > 50
    counts = result.findings.counts
    availability = 1 - counts["lost_epochs"] / counts["minimum_epochs"]
    assert availability == pytest.approx(report["min_rate_availability"])
