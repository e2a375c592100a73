"""`capacity` disagrees with the cluster, and a customer list is misread."""

import json

from expected_failure import assert_promise, mark_known_issue
from test_planning_agreement import RING, format_gateways, simulate_scenario
from test_planning_answers import format_population, query_scenario  # noqa: F401


@mark_known_issue("the forecast's verdicts depend on the order and timing of its requests",
                  strict=True)
def test_capacity_agrees_with_a_run_in_a_small_area(
        query_scenario, run_skylease, tmp_path):  # noqa: F811
    lat_deg = 15.94132441202433
    network = (
        "run.duration_s = 34\n"
        'payloads = [{ name = "p", beam_columns = 1, beam_rows = 1, feeder_gbps = 1 }]\n'
        '[[shells]]\npayload = "p"\nsatellites = 600\nplanes = 24\nphasing = 1\naltitude_km = 800\n'
        + format_gateways([(lat_deg, 0), (lat_deg, 8), (lat_deg, 16)]))
    town = format_population("town", 96, "min_rate_kbps = 2000\narrival_s = [0, 5]",
                             f"lat_deg = {lat_deg}, lon_deg = 8, radius_km = 30")
    new = format_population("new", 37, "min_rate_kbps = 5000\narrival_s = [8, 10]",
                            f"lat_deg = {lat_deg}, lon_deg = 9, radius_km = 10")
    arguments = ("--population", "new", "--horizon-h", 0)
    area_capacity = query_scenario("capacity", network + new, *arguments)["capacity"]
    text = network + town + new
    planned = query_scenario("capacity", text, *arguments)["admitted"]
    report = json.loads(
        (simulate_scenario(run_skylease, tmp_path, text) / "report.json").read_text())
    admitted_count = report["populations"]["new"]["admitted_minimums"]
    assert_promise(planned - admitted_count <= 0.03 * area_capacity,
                   f"`capacity` admits {planned}, `simulate` {admitted_count}, "
                   f"and the area holds {area_capacity}")


@mark_known_issue("a short row's longitude and rate are read as its position", strict=True)
def test_row_without_a_latitude_gets_a_warning(query_scenario, tmp_path):  # noqa: F811
    (tmp_path / "users.csv").write_text(
        "name,lat,lon,min_rate_kbps\nA,0.1,1.1,100\nB,0.2,1.2,100\nC,1.3,100\n")
    result = query_scenario(
        "validate", RING + format_gateways() + '[[populations]]\npath = "users.csv"\n')
    assert_promise(any("users.csv" in warning for warning in result["warnings"]),
                   json.dumps([result["populations"], result["warnings"]]))
