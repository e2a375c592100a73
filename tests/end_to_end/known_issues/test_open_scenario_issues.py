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


@mark_known_issue("export omits the users of a missing record file and exits with 0", strict=True)
def test_export_rejects_missing_terminal_host_file(runner):
    run_scenario(runner, "run = { duration_s = 5, users_per_host = 10 }", "count = 30")
    (runner.directory / "history/terminal-host-1.0.records").unlink()
    result = runner.run_program("export", runner.directory, "admissions", expected_statuses=(0, 2))
    assert_promise(result.returncode == 2, f"{result.returncode = }")


@mark_known_issue("explain omits a best-effort outage of a user with a later minimum", strict=True)
def test_explain_does_not_report_served_without_rate(runner):
    run_scenario(runner, """run.duration_s = 12
faults = [{ at_s = 5, action = "kill", target = "busiest:users" }]
service_changes = [{ population = "users", at_s = 10, min_rate_kbps = 512 }]""",
                 'count = 4\nactivity = "always"')
    states = [json.loads(runner.run_program("explain", runner.directory, "--user", user, "--at",
                                            5.05, "--json").stdout)["at"] for user in range(4)]
    statuses = [state["status"] for state in states if state["working_rate_bps"] == 0]
    assert statuses
    assert_promise("served" not in statuses, statuses)


@mark_known_issue("report.html counts users without a usable node as served again", strict=True)
def test_report_does_not_call_long_outage_restored(runner):
    run_scenario(runner, """run.duration_s = 30
faults = [{ at_s = 5, action = "kill", target = "gateway:*", duration_s = 20 }]""",
                 'count = 30\nmin_rate_kbps = 128\nactivity = "always"')
    text = "all served again within 2 epochs"
    assert_promise(text not in (runner.directory / "report.html").read_text(), text)


@mark_known_issue("check compares the ledgers with the answers only in simulations")
def test_check_audits_ledgers_of_real_processes(runner):
    report = run_scenario(runner, "run.duration_s = 10", "count = 10", "run")
    assert_promise(report["audited_region_count"] == 1, f"{report['audited_region_count'] = }")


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
