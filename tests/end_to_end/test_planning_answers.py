"""`capacity` with scheduled changes, and the command line's integers and output."""

import json
import subprocess

import pytest

from test_input_cases import run_with_memory_limit

SHELL = "[[shells]]\nsatellites = 1200\nplanes = 40\nphasing = 1\n"
GATEWAYS = "".join(f"[[gateways]]\nlat_deg = {lat_deg}\nlon_deg = {lon_deg}\n"
                   for lat_deg, lon_deg in [(38, -9), (37, -25), (50, -5)])


def format_population(name, count, keys="", area="lat_deg = 45, lon_deg = -30, radius_km = 100"):
    return f'[[populations]]\nname = "{name}"\ncount = {count}\narea = {{ {area} }}\n{keys}\n'


def format_change(name, start_s, rate_kbps):
    return (f'[[service_changes]]\npopulation = "{name}"\nat_s = [{start_s}, {start_s + 2}]\n'
            f"min_rate_kbps = {rate_kbps}\n")


SMALL_SCENARIO = ("[run]\nduration_s = 0.2\n[radio]\nelevation_mask_deg = 10\n[[shells]]\n"
                  "satellites = 24\nplanes = 4\naltitude_km = 5000\n"
                  + GATEWAYS + format_population("users", 50))


@pytest.fixture
def query_scenario(run_skylease, tmp_path):
    def run_command(command, text, *arguments):
        path = tmp_path / "scenario.toml"
        path.write_text(text)
        return json.loads(run_skylease(command, path, "--json", *arguments).stdout)

    return run_command


@pytest.mark.parametrize(
    "initial_kbps, changes, equivalent_kbps",
    [
        (100, format_change("existing", 3, 2000), 2000),
        (2000, format_change("existing", 3, 100), 100),
        (2000, format_change("existing", 40, 100), 2000),
    ],
    ids=["earlier_increase", "earlier_reduction", "later_reduction"],
)
def test_capacity_includes_service_changes(query_scenario, initial_kbps, changes, equivalent_kbps):
    def get_capacity(rate_kbps, changes=""):
        scenario = (SHELL + GATEWAYS
                    + format_population("existing", 1000, f"min_rate_kbps = {rate_kbps}\n"
                                                          "arrival_s = [0, 1]")
                    + format_population("new", 3500, "min_rate_kbps = 2000\narrival_s = [15, 25]"))
        return query_scenario("capacity", scenario + changes, "--population", "new")["capacity"]

    assert get_capacity(initial_kbps, changes) == pytest.approx(
        get_capacity(equivalent_kbps), rel=0.03)


SMALL_AREA = "lat_deg = 45, lon_deg = -30, radius_km = 20"


@pytest.mark.parametrize("count", [1000, 2400], ids=["with_headroom", "overloaded"])
def test_capacity_is_limited_by_an_earlier_peak(query_scenario, count):
    scenario = (SHELL + GATEWAYS
                + format_population("existing", 1000, "min_rate_kbps = 2000\narrival_s = [0, 2]",
                                    SMALL_AREA)
                + format_population("new", count, "min_rate_kbps = 2000\narrival_s = [10, 12]",
                                    SMALL_AREA)
                + format_change("existing", 100, 100))
    expected, actual = (
        query_scenario("capacity", scenario + changes, "--population", "new")["capacity"]
        for changes in ("", format_change("new", 110, 2001)))
    assert actual == pytest.approx(expected, rel=0.03)


@pytest.mark.parametrize("count, initial_kbps", [(1200, 100), (1200, 4000), (100, 4000)],
                         ids=["refused_changes", "refused_arrivals", "with_headroom"])
def test_small_reduction_hides_no_later_peak(query_scenario, count, initial_kbps):
    scenario = (SHELL + GATEWAYS
                + format_population("existing", 1000, "min_rate_kbps = 4000\narrival_s = [0, 2]",
                                    SMALL_AREA)
                + format_population("new", count,
                                    f"min_rate_kbps = {initial_kbps}\narrival_s = [5, 11]",
                                    SMALL_AREA)
                + format_change("new", 12, 4001) + format_change("existing", 18, 100)
                + format_change("new", 22, 4100))
    expected, actual = (
        query_scenario("capacity", scenario + changes, "--population", "new")["capacity"]
        for changes in ("", format_change("existing", 5, 3999)))
    # 3% of the 1,300 minimums that the area holds.
    assert actual == pytest.approx(expected, abs=39)


@pytest.mark.parametrize(
    "changed_kbps, peak_keys",
    [(1999, 'min_rate_kbps = 1999\nprotection = "dedicated"'), (100, "min_rate_kbps = 2000")],
    ids=["peak_after", "peak_before"],
)
def test_capacity_with_a_lower_minimum_and_more_protection(query_scenario, changed_kbps, peak_keys):
    def get_capacity(keys, changes=""):
        scenario = SHELL + GATEWAYS + format_population("new", 300, keys, SMALL_AREA) + changes
        return query_scenario("capacity", scenario, "--population", "new")["capacity"]

    change = format_change("new", 20, changed_kbps) + 'protection = "dedicated"\n'
    assert get_capacity("min_rate_kbps = 2000", change) == pytest.approx(
        get_capacity(peak_keys), rel=0.03)


def test_capacity_counts_minimums_that_a_change_adds(query_scenario):
    scenario = (SHELL + GATEWAYS + format_population("town", 50)
                + format_change("town", 20, 2000) + format_change("town", 40, 0))
    estimate = query_scenario("capacity", scenario, "--population", "town")
    assert (estimate["admitted"], estimate["min_rate_kbps"]) == (50, 2000)


def test_split_keeps_the_capacity(query_scenario):
    scenario = (f"{SHELL}{GATEWAYS}[[ground_cells]]\nlat_deg = 80\nlon_deg = 10\nradius_km = 100\n"
                + format_population("town", 50, "min_rate_kbps = 2000",
                                    "lat_deg = 80, lon_deg = 10, radius_km = 90"))
    unsplit, split = (
        query_scenario("capacity", scenario + changes, "--population", "town")["capacity"]
        for changes in ("", '[[changes]]\nat_s = 20\naction = "split"\nregion = 0\n'))
    assert split == unsplit


def test_optima_bound_the_capacity_with_gaps_in_coverage(query_scenario):
    scenario = ("[radio]\nelevation_mask_deg = 25\n[[shells]]\nsatellites = 66\nplanes = 6\n"
                "phasing = 2\naltitude_km = 780\ninclination_deg = 86.4\nraan_span_deg = 180\n"
                + GATEWAYS + format_population("ships", 30, "min_rate_kbps = 2000",
                                               "lat_deg = 45, lon_deg = -30, radius_km = 1000"))
    estimate = query_scenario("capacity", scenario, "--population", "ships", "--optimum")
    optimum = estimate["optimum"]
    assert optimum["any_distribution"] >= optimum["same_distribution"] >= estimate["capacity"]


def test_integer_options_are_decimal(query_scenario, run_skylease, tmp_path):
    output_directory = tmp_path / "output"
    report = query_scenario("simulate", SMALL_SCENARIO, "--output", output_directory,
                            "--seed", "010", "--threads", "08")
    assert report["seed"] == 10
    result = run_skylease("explain", output_directory, "--user", "0042", "--json")
    assert json.loads(result.stdout)["user"] == 42


def test_failed_output_is_an_error(program, query_scenario, tmp_path):
    output_directory = tmp_path / "output"
    query_scenario("simulate", SMALL_SCENARIO, "--output", output_directory)
    for arguments in [("validate", tmp_path / "scenario.toml"), ("compare", output_directory),
                      ("explain", output_directory, "--user", "0")]:
        with open("/dev/full", "wb") as output:
            result = subprocess.run([program, *arguments], stdout=output, stderr=subprocess.PIPE,
                                    text=True, timeout=120)
        assert result.returncode == 2 and "cannot write standard output" in result.stderr


@pytest.mark.parametrize(
    "keys, expected_status, expected_message",
    [("count = 5", 0, ""), ("", 2, "the names of the users exceed the limit")],
)
def test_multipoint_with_a_long_name(program, tmp_path, keys, expected_status, expected_message):
    (tmp_path / "points.json").write_text(json.dumps({
        "type": "Feature", "properties": {"name": "x" * 1_000_000},
        "geometry": {"type": "MultiPoint", "coordinates": [[-8, 41]] * 10_000}}))
    path = tmp_path / "scenario.toml"
    path.write_text(f'{SMALL_SCENARIO}[[populations]]\npath = "points.json"\n{keys}\n')
    result = run_with_memory_limit(program, "validate", path)
    assert result.returncode == expected_status and expected_message in result.stderr
