"""`capacity` and `validate` agree with what the cluster does."""

import json
import subprocess

import pytest

from process_cluster import export_table
from test_planning_answers import format_change, format_population, query_scenario  # noqa: F401

RING = "shells = [{ satellites = 48, planes = 1, inclination_deg = 0.1 }]\n"
TOWN_AREA = "lat_deg = 0, lon_deg = 10, radius_km = 20"


def format_gateways(positions=((0, 9), (4, 22), (-4, -2)), keys=""):
    return "".join(f'[[gateways]]\nname = "{name}"\nzone = "{name}"\n'
                   f"lat_deg = {lat_deg}\nlon_deg = {lon_deg}\n{keys}\n"
                   for name, (lat_deg, lon_deg) in zip("abc", positions))


def simulate_scenario(run_skylease, directory, text, expected_status=0):
    (directory / "simulated.toml").write_text(text)
    run_skylease("simulate", directory / "simulated.toml", "--output", directory / "output",
                 "--threads", 1, expected_status=expected_status)
    return directory / "output"


def test_capacity_excludes_existing_minimums(query_scenario, tmp_path):  # noqa: F811
    def format_network(count):
        return RING + format_gateways() + format_population(
            "town", count, "min_rate_kbps = 2000\narrival_s = [0, 5]", TOWN_AREA)

    total_count = query_scenario("capacity", format_network(20), "--population", "town")["capacity"]
    count = int(0.9 * total_count)
    existing = query_scenario("capacity", format_network(count), "--population", "town")
    assert existing["admitted"] == count
    (tmp_path / "network.toml").write_text(format_network(count))
    answer = query_scenario(
        "capacity", 'include = ["network.toml"]\n'
        + format_population("new", count, "min_rate_kbps = 2000", TOWN_AREA), "--population", "new")
    assert answer["capacity"] <= existing["headroom"] + 0.1 * total_count, (
        f"capacity = {answer['capacity']}, headroom = {existing['headroom']}")


def test_capacity_includes_all_users_of_a_wide_beam(
        query_scenario, run_skylease, tmp_path):  # noqa: F811
    town_count = 300
    text = """
payloads = [{ name = "wide", beam_columns = 1, beam_rows = 1 }]
radio.elevation_mask_deg = 15
run.duration_s = 45

[[shells]]
payload = "wide"
satellites = 20
planes = 1
inclination_deg = 0.1
altitude_km = 2000
""" + format_gateways()
    text += format_population("town", town_count, "min_rate_kbps = 5000",
                              "lat_deg = 0, lon_deg = 42, radius_km = 20")
    text += format_population("new", 100, "min_rate_kbps = 5000\narrival_s = [5, 6]", TOWN_AREA)
    planned = query_scenario("capacity", text, "--population", "new", "--horizon-h", 0)
    rows = export_table(run_skylease, simulate_scenario(run_skylease, tmp_path, text), "admissions")
    admitted_count = len({row["user"] for row in rows
                          if row["event"] == "admitted" and int(row["user"]) >= town_count})
    assert planned["admitted"] <= admitted_count + 15, (
        f"`capacity` admits {planned['admitted']}, `simulate` {admitted_count}")


def test_capacity_excludes_minimums_that_existing_customers_raise(query_scenario):  # noqa: F811
    def estimate_capacity(initial_kbps):
        text = (RING + format_gateways()
                + format_population("town", 230, f"min_rate_kbps = {initial_kbps}\n"
                                                 "arrival_s = [0, 5]", TOWN_AREA)
                + format_change("town", 6, 2000)
                + format_population("new", 230, "min_rate_kbps = 2000", TOWN_AREA))
        return query_scenario("capacity", text, "--population", "new")["capacity"]

    # 3% of the 255 minimums that the area holds.
    assert estimate_capacity(64) == pytest.approx(estimate_capacity(2000), abs=7)


@pytest.mark.parametrize("arrival_s", ["[0, 5]", "0"])
def test_capacity_uses_an_explicit_arrival(query_scenario, arrival_s):  # noqa: F811
    def count_admissions(*populations):
        return query_scenario("capacity", RING + format_gateways() + "".join(populations),
                              "--population", "town", "--horizon-h", 0)["admitted"]

    visitors = format_population("visitors", 1000, "min_rate_kbps = 2000\narrival_s = [20, 22]",
                                 TOWN_AREA)
    town = format_population("town", 200, f"min_rate_kbps = 2000\narrival_s = {arrival_s}",
                             TOWN_AREA)
    assert count_admissions(visitors, town) == count_admissions(town, visitors) == 200


@pytest.mark.parametrize("town_count", [200, 340])
@pytest.mark.parametrize("duration_s, keys", [(15, "arrival_s = 10"), (34, "arrival_s = 10"),
                                              (15, ""), (1000, "departure_s = 5")])
def test_capacity_is_independent_of_the_end_of_booked_routes(
        program, tmp_path, town_count, duration_s, keys):
    def estimate_capacity(duration_s, keys):
        path = tmp_path / "scenario.toml"
        path.write_text(
            f"run.duration_s = {duration_s}\n" + RING + format_gateways()
            + format_population("town", town_count, "min_rate_kbps = 2000\narrival_s = [0, 5]",
                                TOWN_AREA)
            + format_population("new", 200, 'min_rate_kbps = 2000\nkind = "ship"\n'
                                f"book_route = true\nvehicles = 10\n{keys}", TOWN_AREA))
        result = subprocess.run(
            [program, "capacity", path, "--population", "new", "--horizon-h", "0", "--json"],
            capture_output=True, check=True, timeout=20)
        return json.loads(result.stdout)["capacity"]

    # 3% of the 370 minimums that the area holds.
    assert estimate_capacity(duration_s, keys) == pytest.approx(
        estimate_capacity(300, "arrival_s = 10"), abs=11)


def test_validate_reports_a_gateway_shortage(query_scenario):  # noqa: F811
    text = (RING + format_gateways(keys="capacity_gbps = 0.1")
            + format_population("users", 99, "min_rate_kbps = 2000", TOWN_AREA))
    capacity = query_scenario("capacity", text, "--population", "users", "--horizon-h", 0)
    assert capacity["refused_by_reason"] and capacity["bottleneck"]["kind"] == "gateway"
    assert query_scenario("validate", text)["unsurvivable_failures"], (
        f"no unsurvivable failure, but refusals: {capacity['refused_by_reason']}")


@pytest.mark.parametrize(
    "second_lon_deg, second_zone, expected_subjects",
    [(100, "b", ["gateway:a"]), (11, "b", []), (11, "a", ["zone:a"])],
    ids=["one_gateway", "two_zones", "one_zone"])
def test_validate_reports_what_bent_pipes_depend_on(
        query_scenario, second_lon_deg, second_zone, expected_subjects):  # noqa: F811
    text = ('payloads = [{ name = "pipe", inter_satellite_links = false }]\n'
            + RING.replace("{", '{ payload = "pipe",')
            + format_gateways([(0, 10), (1, second_lon_deg), (0, -100)]).replace(
                'zone = "b"', f'zone = "{second_zone}"')
            + format_population("users", 20, "min_rate_kbps = 256", TOWN_AREA))
    failures = query_scenario("validate", text)["unsurvivable_failures"]
    assert [line.split()[0] for line in failures if "population:users" in line] == expected_subjects


def test_validate_reports_uncovered_customers(query_scenario, tmp_path):  # noqa: F811
    rows = [f"site {index},{index % 10 / 10},{10 + index / 1000},64\n" for index in range(995)]
    rows += [f"station {index},78.2,{15 + index / 10},64\n" for index in range(5)]
    (tmp_path / "users.csv").write_text("name,lat,lon,min_rate_kbps\n" + "".join(rows))
    text = RING + format_gateways() + '[[populations]]\npath = "users.csv"\n'
    capacity = query_scenario("capacity", text, "--population", "users", "--horizon-h", 0)
    assert capacity["refused_by_reason"]["no_coverage"] == 5
    assert capacity["uncovered_share"] == pytest.approx(0.005)
    result = query_scenario("validate", text)
    assert result["populations"]["users"]["uncovered_share"] == pytest.approx(0.005)


def test_coverage_is_independent_of_other_populations(query_scenario):  # noqa: F811
    text = "shells = [{ satellites = 200, planes = 20, phasing = 1 }]\n" + format_gateways()
    for index in range(8):
        text += format_population(f"site{index}", 1, "min_rate_kbps = 256",
                                  f"lat_deg = {10 + 4 * index}, lon_deg = 10, radius_km = 1")
    expected = query_scenario("validate", text)
    assert expected["populations"]["site3"]["uncovered_share"] > 0
    result = query_scenario("validate", text + format_population(
        "large", 100_000, area="lat_deg = 25, lon_deg = 10, radius_km = 5000"))
    for name, population in expected["populations"].items():
        assert result["populations"][name] == population
    assert set(expected["unsurvivable_failures"]) <= set(result["unsurvivable_failures"])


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
    assert planned - admitted_count <= 0.03 * area_capacity
