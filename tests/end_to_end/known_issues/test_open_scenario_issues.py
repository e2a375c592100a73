"""Open bugs that one run of a small scenario shows."""

import json

import pytest
from expected_failure import assert_promise, mark_known_issue, require_precondition
from lasting_cluster import Cluster, write_scenario

SCENARIO = """
shells = [{{ satellites = 1200, planes = 40, phasing = 1, anomaly_offset_deg = {offset_deg} }}]
gateways = [
  {{ lat_deg = 38, lon_deg = -9 }}, {{ lat_deg = 37, lon_deg = -25 }},
  {{ lat_deg = 50, lon_deg = -5 }},
]
{settings}

[[populations]]
name = "users"
area = {{ lat_deg = 45, lon_deg = {lon_deg}, radius_km = 10 }}
{population}
"""
RAIN_OVER_SMALL_MINIMUMS = """
[[populations]]
name = "city"
count = 30000
area = { lat_deg = 0, lon_deg = 12, radius_km = 5 }
min_rate_kbps = 16
demand_kbps = 16
arrival_s = [0, 2]

[[fades]]
start_s = 8
end_s = 16
area = { lat_deg = 0, lon_deg = 12, radius_km = 60 }
loss_db = 13
"""


@pytest.fixture
def runner(program, tmp_path):
    return Cluster(program, tmp_path / "out")


def run_file(runner, command, path):
    runner.run_program(command, path, "--output", runner.directory, expected_statuses=(0, 1, 3))
    report_path = runner.directory / "report.json"
    require_precondition(command == "simulate" or report_path.exists(), "the run did not start")
    return json.loads(report_path.read_text())


def run_scenario(runner, settings, population, command="simulate", offset_deg=0, lon_deg=-30):
    path = runner.directory.with_name("scenario.toml")
    path.write_text(SCENARIO.format(
        settings=settings, population=population, offset_deg=offset_deg, lon_deg=lon_deg))
    return run_file(runner, command, path)


@mark_known_issue("a split minimum is released before its replacement is adopted")
def test_split_minimum_is_held_until_replacement(runner):
    report = run_scenario(runner, """run = { duration_s = 14, seed = 3165 }
faults = [{ at_s = 7.27, action = "kill", target = "busiest:users", duration_s = 1 }]""",
                          "count = 3\nmin_rate_kbps = 400000\nmax_links = 2", "run",
                          offset_deg=0.6, lon_deg=-26)
    assert_promise(not report["violations"]["displaced_minimum"], report["violation_examples"])


@mark_known_issue("the searches of suspended minimums saturate their terminal host")
def test_rain_over_small_minimums_keeps_promises(runner, tmp_path):
    path = write_scenario(tmp_path, suffix=RAIN_OVER_SMALL_MINIMUMS)
    path.write_text(path.read_text().replace("duration_s = 1\n", "duration_s = 20\n")
                    .replace("users_per_host = 60", "users_per_host = 50000"))
    violations = run_file(runner, "run", path)["violations"]
    assert_promise(not violations["unserved_minimum"] + violations["displaced_minimum"], violations)
