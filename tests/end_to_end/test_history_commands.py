"""`check`, `export` and `explain` on the history of a small simulation."""

import csv
import io
import json
import math
import shutil
from collections import Counter

import pytest

SCENARIO = """
run = { start = 2024-11-18T12:00:00Z, duration_s = 20, warmup_s = 5, users_per_host = 30 }
shells = [{ satellites = 1200, planes = 40, altitude_km = 1000, inclination_deg = 60 }]
gateways = [{ lat_deg = 37.7, lon_deg = -25.7 }]
faults = [{ at_s = 10.05, action = "kill", target = "busiest:ferries" }]

[[populations]]
name = "ferries"
kind = "ship"
count = 60
area = { lat_deg = 44, lon_deg = -12, radius_km = 200 }
speed_kmh = 30
min_rate_share = 0.5
arrival_s = [0, 1]

[[fades]]
start_s = 14
end_s = 17
area = { lat_deg = 44, lon_deg = -12, radius_km = 150 }
loss_db = 12
"""
MEASURED_EPOCHS = range(50, 200)


@pytest.fixture(scope="module")
def output_directory(run_skylease, tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    (directory / "ferries.toml").write_text(SCENARIO)
    run_skylease("simulate", directory / "ferries.toml", "--output", directory / "output")
    return directory / "output"


@pytest.fixture
def export_rows(run_skylease, output_directory):
    def export_table(*arguments):
        text = run_skylease("export", output_directory, *arguments).stdout
        return list(csv.DictReader(io.StringIO(text)))

    return export_table


def get_epochs(row):
    return range(int(row["start_ms"]) // 100, int(row["end_ms"]) // 100)


def test_check_reproduces_the_report(run_skylease, output_directory):
    expected = json.loads((output_directory / "report.json").read_text())
    assert json.loads(run_skylease("check", output_directory, "--json").stdout) == expected
    assert "all 5 promises kept" in (output_directory / "report.html").read_text()


def test_exported_tables_give_the_reported_availability(export_rows, output_directory):
    unit_rates = {
        (row["user"], row["access_node"], row["beam"], epoch): int(row["unit_rate_bps"])
        for row in export_rows("coverage")
        for epoch in get_epochs(row)
    }
    (kill,) = export_rows("faults")
    kill_epoch = math.floor(float(kill["start_ms"]) / 100)
    names = {row["access_node"]: row["name"] for row in export_rows("access_nodes")}
    working_rates = Counter()
    for grant in export_rows("grants"):
        user, node, rate_bps = grant["user"], grant["access_node"], int(grant["rate_bps"])
        for epoch in range(int(grant["start_epoch"]), int(grant["end_epoch"])):
            is_dead = f"satellite:{names[node]}" == kill["node"] and epoch >= kill_epoch
            unit_rate = 0 if is_dead else unit_rates.get((user, node, grant["beam"], epoch), 0)
            if grant["adopted"] == "1" and rate_bps <= unit_rate * int(grant["unit_count"]):
                working_rates[user, epoch] += rate_bps

    minimums = {row["user"]: int(row["min_rate_bps"]) for row in export_rows("users")}
    counted = [(user, epoch) for user in minimums if minimums[user] for epoch in MEASURED_EPOCHS]
    lost = {(user, epoch) for user, epoch in counted if working_rates[user, epoch] < minimums[user]}
    outages = export_rows("outages")
    assert lost == {(row["user"], epoch) for row in outages for epoch in get_epochs(row)}
    assert "fade" in {row["cause"] for row in outages}
    report = json.loads((output_directory / "report.json").read_text())
    assert report["min_rate_availability"] == pytest.approx(1 - len(lost) / len(counted))


@pytest.mark.parametrize("table", ["users", "admissions", "links", "coverage"])
def test_user_range_spans_terminal_hosts(export_rows, table):
    assert {row["user"] for row in export_rows(table, "--users", "29-30")} == {"29", "30"}


def test_explain_names_the_cause_of_an_outage(run_skylease, export_rows, output_directory):
    outage = export_rows("outages")[0]
    time = f"2024-11-18T12:00:{int(outage['start_ms']) / 1000:06.3f}Z"
    arguments = ["explain", output_directory, "--user", outage["user"], "--at", time]
    assert f"outage, {outage['cause']}" in run_skylease(*arguments).stdout
    assert json.loads(run_skylease(*arguments, "--json").stdout)["at"]["usable_access_nodes"]


def test_check_needs_the_complete_file_of_every_host(run_skylease, output_directory, tmp_path):
    first = shutil.copytree(output_directory, tmp_path / "first")
    second = shutil.copytree(first, tmp_path / "second", ignore=shutil.ignore_patterns("*.records"))
    name = "history/terminal-host-1.0.records"
    (first / name).rename(second / name)
    assert "terminal host 1 is missing" in run_skylease("check", first, expected_status=2).stderr
    assert "60 requested" in run_skylease("check", first, second).stdout
    (second / name).write_bytes((second / name).read_bytes()[:-20])
    assert f"{name}: truncated" in run_skylease("check", first, second, expected_status=2).stderr
