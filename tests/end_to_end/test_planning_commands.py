"""Tests `capacity` and `compare` against simulated runs."""

import json

import pytest

# The estimate includes repeated requests. A terminal repeats one at most 20 s after a refusal.
RETRY_HORIZON_S = 26
# A run of under one orbit admits what fits for that orbit.
ONE_ORBIT = ("--horizon-h", "0")

SCENARIO = """
run = {{ duration_s = {duration_s}, warmup_s = 6 }}
shells = [{{ satellites = 600, planes = 30 }}]
gateways = [{{ lat_deg = 42, lon_deg = 3 }}]

[[populations]]
name = "ferries"
kind = "ship"
count = {ferry_count}
speed_kmh = 45
route = [[41.33, 2.17], [41.31, {end_lon_deg}]]
min_rate_share = 1
min_rate_kbps = 2000
arrival_s = [2, 5]

[[populations]]
name = "port"
count = {port_count}
area = {{ lat_deg = 41.33, lon_deg = 2.17, radius_km = 5 }}
min_rate_share = 1
min_rate_kbps = 10000
arrival_s = [0, 1]

[[populations]]
name = "polar"
count = 3
area = {{ lat_deg = 89, lon_deg = 0, radius_km = 5 }}
min_rate_share = 1

[[populations]]
name = "passengers"
count = 25
area = {{ lat_deg = 41.33, lon_deg = 2.17, radius_km = 5 }}
demand_kbps = 100000
activity = "always"
arrival_s = [0, 1]
"""


@pytest.fixture
def write_scenario(tmp_path):
    def write_file(ferry_count=300, port_count=1, duration_s=8, end_lon_deg=9.2):
        path = tmp_path / "ferries.toml"
        path.write_text(
            SCENARIO.format(
                ferry_count=ferry_count,
                port_count=port_count,
                duration_s=duration_s,
                end_lon_deg=end_lon_deg,
            )
        )
        return path

    return write_file


@pytest.fixture
def estimate_capacity(run_skylease):
    def run_command(scenario, population="ferries", *options):
        result = run_skylease("capacity", scenario, "--population", population, "--json", *options)
        return json.loads(result.stdout)

    return run_command


def count_admitted_ferries(run_skylease, scenario):
    result = run_skylease("simulate", scenario, "--output", scenario.parent / "output", "--json")
    return json.loads(result.stdout)["populations"]["ferries"]["admitted_minimums"]


def test_run_admits_the_predicted_headroom(run_skylease, write_scenario, estimate_capacity):
    estimate = estimate_capacity(write_scenario(), "ferries", "--optimum", *ONE_ORBIT)
    assert estimate["requested"] == estimate["admitted"] == 300
    assert 300 < estimate["capacity"] <= estimate["optimum"]["same_distribution"]

    scenario = write_scenario(ferry_count=estimate["capacity"], duration_s=RETRY_HORIZON_S)
    admitted_count = count_admitted_ferries(run_skylease, scenario)
    assert admitted_count == pytest.approx(estimate["capacity"], rel=0.03)


def test_headroom_of_many_tiles_ends_at_the_first_refusal(write_scenario, estimate_capacity):
    """This route has more tiles than `capacity` evaluates copies in."""

    def estimate_long_route(ferry_count):
        scenario = write_scenario(ferry_count=round(ferry_count), end_lon_deg=100)
        return estimate_capacity(scenario, "ferries", *ONE_ORBIT)

    capacity = estimate_long_route(10000)["capacity"]
    assert estimate_long_route(0.95 * capacity)["headroom"] > 0
    assert estimate_long_route(1.1 * capacity)["headroom"] == 0


def test_overloaded_run_admits_the_predicted_count(run_skylease, write_scenario, estimate_capacity):
    scenario = write_scenario(ferry_count=5000, duration_s=RETRY_HORIZON_S)
    estimate = estimate_capacity(scenario, "ferries", *ONE_ORBIT)
    assert estimate["headroom"] == 0
    assert estimate["refused_by_reason"] == {"no_capacity": 5000 - estimate["admitted"]}
    admitted_count = count_admitted_ferries(run_skylease, scenario)
    assert admitted_count == pytest.approx(estimate["admitted"], rel=0.03)


def test_other_populations_reduce_the_headroom(write_scenario, estimate_capacity):
    alone = estimate_capacity(write_scenario(), "ferries", *ONE_ORBIT)
    shared = estimate_capacity(write_scenario(port_count=120), "ferries", *ONE_ORBIT)
    assert shared["headroom"] < alone["headroom"] - 300
    assert shared["tightest"]["lon_deg"] < 5.7
    assert 0 <= shared["tightest"]["time_s"] < 7000


def test_capacity_reports_missing_coverage(run_skylease, write_scenario):
    text = run_skylease("capacity", write_scenario(), "--population", "polar").stdout
    assert "0 of 3 minimums" in text and "3 for no_coverage" in text


@pytest.mark.parametrize(
    "population, message", [("ferry", "one of ferries, port"), ("passengers", "min_rate_share")]
)
def test_capacity_rejects_a_bad_population(run_skylease, write_scenario, population, message):
    arguments = ("capacity", write_scenario(), "--population", population)
    assert message in run_skylease(*arguments, expected_status=2).stderr


def test_compare_shows_the_gain_of_a_load_aware_policy(run_skylease, write_scenario, tmp_path):
    directories = [tmp_path / "max-snr", tmp_path / "price"]
    scenario = write_scenario(ferry_count=1)
    for directory in directories:
        run_skylease("simulate", scenario, "--policy", directory.name, "--output", directory)

    first, second = json.loads(run_skylease("compare", *directories, "--json").stdout)["runs"]
    assert first["traffic"]["share_of_bound"] < second["traffic"]["share_of_bound"] <= 1
    gain = second["traffic"]["delivered_gbps"] / first["traffic"]["delivered_gbps"] - 1
    lines = run_skylease("compare", *directories).stdout.splitlines()
    assert ["Policy", "max-snr", "price"] in [line.split() for line in lines]
    assert any(line.startswith("Delivered traffic") and f"({gain:+.1%})" in line for line in lines)


@pytest.mark.parametrize("contents", [None, "{", "[]", '{"version": 99, "violations": {}}'])
def test_compare_names_an_unusable_report(run_skylease, tmp_path, contents):
    if contents:
        (tmp_path / "report.json").write_text(contents)
    result = run_skylease("compare", tmp_path, expected_status=2)
    assert str(tmp_path / "report.json") in result.stderr
