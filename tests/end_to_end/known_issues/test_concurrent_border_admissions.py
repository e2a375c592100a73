"""Leaders on both sides of a border decide before they know each other's latest admissions."""

import json
import subprocess

from expected_failure import assert_promise, mark_known_issue

SCENARIO = """
shells = [{{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }}]
gateways = [{{ lat_deg = 0, lon_deg = 9 }}, {{ lat_deg = 4, lon_deg = 22 }},
            {{ lat_deg = -4, lon_deg = -2 }}]
run = {{ duration_s = 8, warmup_s = 4 }}
scheduler = {{ region_user_count = {region_user_count} }}
"""
POPULATION = """
[[populations]]
count = 150
min_rate_kbps = 5000
arrival_s = [1, 1]
area = {{ lat_deg = 0, lon_deg = {lon_deg}, radius_km = 1 }}
"""


def count_admissions(program, directory, region_user_count):
    path = directory / f"{region_user_count}.toml"
    path.write_text(SCENARIO.format(region_user_count=region_user_count)
                    + "".join(POPULATION.format(lon_deg=lon_deg) for lon_deg in (9.3, 10.7)))
    result = subprocess.run([program, "simulate", path, "--output", path.with_suffix(""), "--json"],
                            capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    return json.loads(result.stdout)["admissions"]["admitted"]


@mark_known_issue("concurrent leaders admit more than the forecast of one region")
def test_two_regions_admit_no_more_than_one(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300)
    assert 0 < single_region_count < 300
    two_region_count = count_admissions(program, tmp_path, 150)
    assert_promise(two_region_count <= 1.05 * single_region_count,
                   (single_region_count, two_region_count))
