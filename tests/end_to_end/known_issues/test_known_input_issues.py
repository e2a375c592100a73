"""Input files that are misread, and planning answers that are wrong."""

import json
import resource
import subprocess

import pytest

from process_cluster import TIMEOUT_S, export_table

SHELL = "[[shells]]\nsatellites = 1200\nplanes = 40\nphasing = 1\n"
SMALL_SHELL = ("[radio]\nelevation_mask_deg = 10\n"
               "[[shells]]\nsatellites = 24\nplanes = 4\naltitude_km = 5000\n")
GATEWAYS = "".join(f"[[gateways]]\nlat_deg = {lat_deg}\nlon_deg = {lon_deg}\n"
                   for lat_deg, lon_deg in [(38, -9), (37, -25), (50, -5)])
A, B = ("A", 41.1, -8.2), ("B", 42.1, -8.3)
# Name: file, population keys, expected users, and whether a rejection is also correct.
USER_FILES = {
    "column indexes disable the header": (
        "name,Breite,Laenge,min_rate_kbps\nA,41.1,-8.2,1\n", "columns = { lat = 1, lon = 2 }",
        [(*A, 1000)], True),
    "a route column discards minimums": (
        "name,route,lat,lon,min_rate_kbps\nA,Channel,41.1,-8.2,5\nB,Channel,42.1,-8.3,7\n",
        'kind = "ship"\ncount = 2', [(*A, 5000), (*B, 7000)], True),
    "max_count skips an empty weight": (
        "name,lat,lon,min_rate_kbps,weight\nA,41.1,-8.2,5,2\nB,42.1,-8.3,5,\n",
        "filter = { max_count = 10 }", [(*A, 5000), (*B, 5000)], False),
    "a first row with only a location is skipped": (
        'name,lat,lon,location\nA,,,"41.1, -8.2"\nB,42.1,-8.3,\n', "", [(*A, 0), (*B, 0)], False),
    "a scalar member hides keyed records": (
        '{"updated": "today", "A": {"lat": 41.1, "lon": -8.2}, "B": {"lat": 42.1, "lon": -8.3}}',
        "", [(*A, 0), (*B, 0)], True),
    "a nested position overrides the record's": (
        '[{"name": "A", "latitude": 41.1, "longitude": -8.2, "gateway": {"lat": 3, "lon": 4}}]',
        "", [(*A, 0)], True),
    "a record with an array of objects is lost": (
        '{"name": "A", "lat": 41.1, "lon": -8.2, "antennas": [{"band": "Ka"}]}\n'
        '{"name": "B", "lat": 42.1, "lon": -8.3}\n', "", [(*A, 0), (*B, 0)], False),
    "a comment becomes the header": (
        "# Sites by name, latitude, longitude\nname,longitude,latitude\nA,-8.2,41.1\n", "",
        [(*A, 0)], False),
    "swapped axes in one column pass": (
        'coordinates\n"-74, 40"\n"-118, 34"\n"-122, 37"\n"-87, 41"\n"-95, 29"\n', "", [], True),
    "a position's decimal comma is ignored": (
        'name,position,min_rate_kbps\nA,"41,1; -8,2",1.500\n', "", [(*A, 1_500_000)], True),
    "a decimal comma in JSON separates thousands": (
        '[{"name": "A", "lat": "41,1", "lon": "-8,2", "min_rate_kbps": "64,125"}]', "",
        [(*A, 64_125)], True),
    "a skipped row turns users into places": (
        "name,lat,lon\nA,41.1,-8.2\nC,n/a,-8.2\nB,42.1,-8.3\n", "count = 3\nspread_km = 0",
        [(*A, 0), (*B, 0)], True),
    "empty minimums turn users into places": (
        "name,lat,lon,min_rate_kbps,weight\nA,41.1,-8.2,,2\nB,42.1,-8.3,,8\n",
        "count = 2\nmin_rate_kbps = 1", [(*A, 1000), (*B, 1000)], True),
    "a short row shifts columns": (
        "name,lat,lon,min_rate_kbps,max_rate_kbps,priority\nA,41.1,-8.2,5,20,1\nB,42.1,12,20,0\n",
        "", [(*A, 5000)], True),
    "a second header's order is ignored": (
        "name,lat,lon\nA,41.1,-8.2\nname,lon,lat\nB,-8.3,42.1\n", "", [(*A, 0), (*B, 0)], True),
    "city outranks customer": (
        "customer,city,lat,lon,min_rate_kbps\nA,Porto,41.1,-8.2,5\n", "", [(*A, 5000)], True),
    "x and y outrank names with a unit": (
        "name,x,y,Latitude (°N),Longitude (°E)\nA,3,4,41.1,-8.2\n", "", [(*A, 0)], True),
    "a position is split at its decimal comma": (
        "name;position\nA;41 -8,2\nB;42,1 -8,3\n", "", [("A", 41, -8.2, 0), (*B, 0)], True),
    "the unit of seconds means south": (
        "name;lat;lon\nA;41d 6m 0 s;-8.2\n", "", [(*A, 0)], True),
}


def format_population(name, count, keys="", area="lat_deg = 45, lon_deg = -30, radius_km = 100"):
    return f'[[populations]]\nname = "{name}"\ncount = {count}\narea = {{ {area} }}\n{keys}\n'


@pytest.fixture
def query_scenario(program, tmp_path):
    """Returns a command's JSON output, or None if `may_reject` and the input is rejected."""
    def run_command(command, text, *arguments, may_reject=False):
        (tmp_path / "scenario.toml").write_text(text)
        result = subprocess.run([program.resolve(), command, "scenario.toml", "--json", *arguments],
                                cwd=tmp_path, stdout=subprocess.PIPE, timeout=3 * TIMEOUT_S)
        if may_reject and result.returncode == 2:
            return None
        result.check_returncode()
        return json.loads(result.stdout)

    return run_command


@MARK("a user file is misread")
@pytest.mark.parametrize("name", USER_FILES)
def test_user_file_is_read_as_written(query_scenario, run_skylease, tmp_path, name):
    text, keys, expected, may_reject = USER_FILES[name]
    (tmp_path / "users.txt").write_text(text)
    scenario = (f"[run]\nduration_s = 0.2\n{SMALL_SHELL}{GATEWAYS}"
                f'[[populations]]\npath = "users.txt"\n{keys}\n')
    if query_scenario("simulate", scenario, "--output", "output", may_reject=may_reject):
        users = sorted((row["name"], round(float(row["lat_deg"]), 2),
                        round(float(row["lon_deg"]), 2), int(row["min_rate_bps"]))
                       for row in export_table(run_skylease, tmp_path / "output", "users"))
        PROMISE users == expected


@MARK("capacity ignores service_changes")
def test_capacity_includes_service_changes(query_scenario):
    def get_capacity(rate_kbps, changes=""):
        scenario = (f"[run]\nduration_s = 70\n{SHELL}{GATEWAYS}"
                    + format_population("existing", 1000, f"min_rate_kbps = {rate_kbps}")
                    + format_population("new", 2500, "min_rate_kbps = 2000\narrival_s = [15, 25]"))
        return query_scenario("capacity", scenario + changes, "--population", "new")["capacity"]

    changes = '[[service_changes]]\npopulation = "existing"\nat_s = [3, 8]\nmin_rate_kbps = 2000\n'
    PROMISE get_capacity(100, changes) == pytest.approx(get_capacity(2000), rel=0.03)


@MARK("a scheduled split halves the capacity")
def test_split_keeps_the_capacity(query_scenario):
    scenario = (f"{SHELL}{GATEWAYS}[[ground_cells]]\nlat_deg = 80\nlon_deg = 10\nradius_km = 100\n"
                + format_population("town", 50, "min_rate_kbps = 2000",
                                    "lat_deg = 80, lon_deg = 10, radius_km = 90"))
    capacities = {query_scenario("capacity", scenario + changes, "--population", "town")["capacity"]
                  for changes in ("", '[[changes]]\nat_s = 20\naction = "split"\nregion = 0\n')}
    PROMISE len(capacities) == 1


@MARK("the optima count uncovered users differently")
def test_relaxed_optimum_is_not_lower(query_scenario):
    scenario = ("[radio]\nelevation_mask_deg = 25\n[[shells]]\nsatellites = 66\nplanes = 6\n"
                "phasing = 2\naltitude_km = 780\ninclination_deg = 86.4\nraan_span_deg = 180\n"
                + GATEWAYS + format_population("ships", 30, "min_rate_kbps = 2000",
                                               "lat_deg = 45, lon_deg = -30, radius_km = 1000"))
    optimum = query_scenario("capacity", scenario, "--population", "ships", "--optimum")["optimum"]
    PROMISE optimum["any_distribution"] >= optimum["same_distribution"]


@MARK("filters run before duplicate sets are removed")
def test_decayed_satellite_does_not_use_an_older_set(query_scenario, tmp_path):
    (tmp_path / "sets.csv").write_text(
        "NORAD_CAT_ID,EPOCH,DECAY_DATE,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,"
        "ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n" + "".join(
            f"{catalog_id},2025-07-0{day}T00:00:00,{decay},15.06,0.0002,53,10,90,270,0.0001\n"
            for catalog_id, day, decay in [(1, 9, ""), (2, 1, ""), (2, 8, "2025-07-09")]))
    validation = query_scenario(
        "validate", '[run]\nstart = 2025-07-10T00:00:00Z\n[[element_files]]\npath = "sets.csv"\n'
        + GATEWAYS + format_population("users", 1))
    PROMISE validation["satellite_count"] == 1


@MARK("a leading zero selects octal")
def test_integer_option_is_decimal(query_scenario):
    scenario = f"[run]\nduration_s = 0.2\n{SMALL_SHELL}{GATEWAYS}" + format_population("users", 1)
    report = query_scenario("simulate", scenario, "--output", "output", "--seed", "010")
    PROMISE report["seed"] == 10


@MARK("the day of the year wraps")
def test_day_366_of_a_common_year_is_rejected(query_scenario):
    scenario = (f'[run]\nstart = "2023-366T12:00:00"\n{SMALL_SHELL}{GATEWAYS}'
                + format_population("users", 1))
    PROMISE query_scenario("validate", scenario, may_reject=True) is None


@MARK("milliseconds and ambiguous dates disable the detection of jumps")
@pytest.mark.parametrize("time_format", ["17319312{:02}000", "07/09/2019 00:{:02}"])
def test_route_outlier_is_skipped(query_scenario, run_skylease, tmp_path, time_format):
    (tmp_path / "route.csv").write_text("route,timestamp,lat,lon\n" + "".join(
        f"A,{time_format.format(index)},{41 + index / 10_000:.4f},{-10 if index == 5 else -9.5}\n"
        for index in range(12)))
    scenario = (f"[run]\nduration_s = 0.2\n{SMALL_SHELL}{GATEWAYS}"
                '[[populations]]\npath = "route.csv"\nkind = "ship"\ncount = 100\n')
    if query_scenario("simulate", scenario, "--output", "output", may_reject=True):
        users = export_table(run_skylease, tmp_path / "output", "users")
        PROMISE min(float(user["lon_deg"]) for user in users) > -9.55


@MARK("zone names are compared only in ASCII case")
def test_spellings_of_one_zone_count_once(query_scenario, tmp_path):
    (tmp_path / "sites.csv").write_text("lat,lon,zone\n48.8,2.3,Île\n48.7,2.1,île\n43.4,1.5,Sud\n")
    scenario = f'{SMALL_SHELL}[[gateways]]\npath = "sites.csv"\n' + format_population("users", 5)
    validation = query_scenario("validate", scenario, may_reject=True)
    PROMISE validation is None or validation["zone_count"] == 2


@MARK("a failed write to standard output is ignored")
def test_truncated_output_is_an_error(program, tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SMALL_SHELL + GATEWAYS + format_population("users", 1))
    with (tmp_path / "stdout").open("wb") as output:
        status = subprocess.call(
            [program, "validate", scenario, "--json"], stdout=output,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100)))
    PROMISE status != 0
