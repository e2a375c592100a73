"""`capacity` and `validate` disagree with the cluster, and a customer list is misread."""

import json

from expected_failure import assert_promise, mark_known_issue
from process_cluster import export_table
from test_planning_answers import format_population, query_scenario  # noqa: F401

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


@mark_known_issue("a population with the default arrival_s precedes existing ones", strict=True)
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
    assert_promise(answer["capacity"] <= existing["headroom"] + 0.1 * total_count,
                   f"capacity = {answer['capacity']}, headroom = {existing['headroom']}")


@mark_known_issue("`capacity` ignores minimums over 3,000 km away in the same beam", strict=True)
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
    assert_promise(planned["admitted"] <= admitted_count + 15,
                   f"`capacity` admits {planned['admitted']}, `simulate` {admitted_count}")


@mark_known_issue("`validate` ignores the share of a gateway that minimums cannot use", strict=True)
def test_validate_reports_a_gateway_shortage(query_scenario):  # noqa: F811
    text = (RING + format_gateways(keys="capacity_gbps = 0.1")
            + format_population("users", 99, "min_rate_kbps = 2000", TOWN_AREA))
    capacity = query_scenario("capacity", text, "--population", "users", "--horizon-h", 0)
    assert capacity["refused_by_reason"] and capacity["bottleneck"]["kind"] == "gateway"
    assert_promise(query_scenario("validate", text)["unsurvivable_failures"],
                   f"no unsurvivable failure, but refusals: {capacity['refused_by_reason']}")


@mark_known_issue("`validate` ignores which gateways the bent pipes reach", strict=True)
def test_validate_reports_the_only_reachable_gateway(query_scenario):  # noqa: F811
    text = ('payloads = [{ name = "pipe", inter_satellite_links = false }]\n'
            + RING.replace("{", '{ payload = "pipe",')
            + format_gateways([(0, 10), (1, 100), (0, -100)])
            + format_population("users", 20, "min_rate_kbps = 256", TOWN_AREA))
    assert_promise(query_scenario("validate", text)["unsurvivable_failures"],
                   "no unsurvivable failure, although the users reach only gateway a")


@mark_known_issue("`validate` tests the coverage of only a sample of a list", strict=True)
def test_validate_reports_uncovered_customers(query_scenario, tmp_path):  # noqa: F811
    rows = [f"site {index},{index % 10 / 10},{10 + index / 1000},64\n" for index in range(995)]
    rows += [f"station {index},78.2,{15 + index / 10},64\n" for index in range(5)]
    (tmp_path / "users.csv").write_text("name,lat,lon,min_rate_kbps\n" + "".join(rows))
    text = RING + format_gateways() + '[[populations]]\npath = "users.csv"\n'
    capacity = query_scenario("capacity", text, "--population", "users", "--horizon-h", 0)
    assert capacity["refused_by_reason"]["no_coverage"] == 5
    result = query_scenario("validate", text)
    assert_promise(result["populations"]["users"]["uncovered_share"] or result["warnings"],
                   result["populations"])


@mark_known_issue("a short row's longitude and rate are read as its position", strict=True)
def test_row_without_a_latitude_gets_a_warning(query_scenario, tmp_path):  # noqa: F811
    (tmp_path / "users.csv").write_text(
        "name,lat,lon,min_rate_kbps\nA,0.1,1.1,100\nB,0.2,1.2,100\nC,1.3,100\n")
    result = query_scenario(
        "validate", RING + format_gateways() + '[[populations]]\npath = "users.csv"\n')
    assert_promise(any("users.csv" in warning for warning in result["warnings"]),
                   json.dumps([result["populations"], result["warnings"]]))
