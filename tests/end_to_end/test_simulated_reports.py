"""What `export`, `explain` and the HTML report say about small simulations."""

import json

import pytest

SCENARIO = """
shells = [{{ satellites = 1200, planes = 40, phasing = 1 }}]
gateways = [
  {{ lat_deg = 38, lon_deg = -9 }}, {{ lat_deg = 37, lon_deg = -25 }},
  {{ lat_deg = 50, lon_deg = -5 }},
]
{settings}

[[populations]]
name = "users"
area = {{ lat_deg = 45, lon_deg = -30, radius_km = 10 }}
{population}
"""


@pytest.fixture
def simulate_scenario(run_skylease, tmp_path):
    def simulate(settings, population):
        path = tmp_path / "scenario.toml"
        path.write_text(SCENARIO.format(settings=settings, population=population))
        run_skylease("simulate", path, "--output", tmp_path / "out")
        return tmp_path / "out"

    return simulate


@pytest.mark.parametrize("table", ["admissions", "demand", "links", "grants"])
def test_export_rejects_missing_terminal_host_file(simulate_scenario, run_skylease, table):
    directory = simulate_scenario("run = { duration_s = 5, users_per_host = 10 }", "count = 30")
    (directory / "history/terminal-host-1.0.records").unlink()
    result = run_skylease("export", directory, table, expected_status=2)
    assert "terminal host 1 is missing" in result.stderr


def test_explain_does_not_report_served_without_rate(simulate_scenario, run_skylease):
    directory = simulate_scenario("""run.duration_s = 12
faults = [{ at_s = 5, action = "kill", target = "busiest:users" }]
service_changes = [{ population = "users", at_s = 10, min_rate_kbps = 512 }]""",
                                  'count = 4\nactivity = "always"')
    states = [json.loads(run_skylease("explain", directory, "--user", user, "--at", 5.05,
                                      "--json").stdout)["at"] for user in range(4)]
    statuses = [state["status"] for state in states if state["working_rate_bps"] == 0]
    assert statuses
    assert all(status.startswith("outage, access_node_failure") for status in statuses)


def test_report_does_not_call_long_outage_restored(simulate_scenario):
    directory = simulate_scenario("""run.duration_s = 30
faults = [{ at_s = 5, action = "kill", target = "gateway:*", duration_s = 20 }]""",
                                  'count = 30\nmin_rate_kbps = 128\nactivity = "always"')
    storm = json.loads((directory / "report.json").read_text())["largest_storms"]["failure"]
    assert storm["late_users"] == storm["users"] > 0
    assert "not served again within 2 epochs" in (directory / "report.html").read_text()
