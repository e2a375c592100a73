"""Simultaneous best-effort requests on both sides of a border get the room of one region."""

import json
import subprocess

import pytest
from border_bursts import count_admissions

# One region refuses some users while the first town holds unused quota. They repeat within 20 s.
OPTIONS = {"is_best_effort": True, "duration_s": 45}
LIMITED_GATEWAYS = """
shells = [{ satellites = 48, planes = 1, inclination_deg = 0 }]
run = { duration_s = 8, warmup_s = 4 }
scheduler = { region_user_count = 50, best_effort_floor_kbps = 5000 }
""" + "".join(f"[[gateways]]\nlat_deg = 0\nlon_deg = {lon_deg}\ncapacity_gbps = 0.1\n"
              for lon_deg in (9, 22, 120))


def test_regions_share_the_room_for_best_effort(program, tmp_path):
    single_region_count = count_admissions(program, tmp_path, 300, **OPTIONS)
    assert 0 < single_region_count < 300
    two_region_count = count_admissions(program, tmp_path, 150, **OPTIONS)
    assert 0.98 * single_region_count <= two_region_count <= 1.04 * single_region_count


@pytest.mark.parametrize("second_arrival_s", [1, 3])
def test_distant_regions_share_the_gateways(program, tmp_path, second_arrival_s):
    """Floors may take 90% of three gateways of 100 Mbit/s, which is 54 floors of 5 Mbit/s."""
    path = tmp_path / "scenario.toml"
    path.write_text(LIMITED_GATEWAYS + "".join(
        f"[[populations]]\ncount = 50\narrival_s = [{arrival_s}, {arrival_s}]\n"
        f"area = {{ lat_deg = 0, lon_deg = {lon_deg}, radius_km = 1 }}\n"
        for lon_deg, arrival_s in ((10, 1), (130, second_arrival_s))))
    report = json.loads(subprocess.check_output(
        [program, "simulate", path, "--output", tmp_path / "out", "--json"]))
    assert report["admissions"]["admitted"] in (53, 54, 55)


def simulate_bursts(program, directory, user_counts):
    """Returns the admissions of 16 regions, of which the first ones have `user_counts` requests.

    The gateways have room for 540 floors.
    """
    path = directory / "scenario.toml"
    path.write_text("""
shells = [{ satellites = 24, planes = 1, inclination_deg = 0, altitude_km = 2000 }]
run = { duration_s = 7, warmup_s = 4 }
scheduler = { region_user_count = 600, best_effort_floor_kbps = 100 }
""" + "".join(f"[[gateways]]\nlat_deg = 0\nlon_deg = {lon_deg}\ncapacity_gbps = 0.02\n"
              for lon_deg in (9, 22, 120)) + "".join(
        "[[populations]]\n"
        f"area = {{ lat_deg = 0, lon_deg = {index * 112.5 % 360 - 170}, radius_km = 1 }}\n"
        + (f"count = {user_counts[index]}\narrival_s = [1, 1.5]\ndemand_kbps = 0\n"
           if index < len(user_counts) else "count = 600\nexternal = true\n")
        for index in range(16)))
    return json.loads(subprocess.check_output(
        [program, "simulate", path, "--output", directory / "out", "--json"]))["admissions"]


def test_idle_regions_leave_the_gateways_to_a_burst(program, tmp_path):
    assert simulate_bursts(program, tmp_path, [530])["admitted"] == 530


def test_simultaneous_bursts_fill_the_gateways(program, tmp_path):
    """In the last round trip, each region can admit one user that the others do not know."""
    assert 539 <= simulate_bursts(program, tmp_path, [500, 500, 500])["admitted"] <= 542


@pytest.mark.parametrize("silent_lon_deg", [11, 130])
@pytest.mark.parametrize("has_releases", [True, False])
def test_only_releases_return_a_share(program, tmp_path, silent_lon_deg, has_releases):
    """Eight groups of 10 users arrive in turn, while the other of two regions is cut off."""
    path = tmp_path / "scenario.toml"
    path.write_text(
        LIMITED_GATEWAYS.replace("duration_s = 8", "duration_s = 30")
        .replace("region_user_count = 50", "region_user_count = 80")
        + "[[populations]]\ncount = 80\nexternal = true\n"
        f"area = {{ lat_deg = 0, lon_deg = {silent_lon_deg}, radius_km = 1 }}\n"
        + "".join(f"[[populations]]\ncount = 10\narrival_s = [{start_s}, {start_s}]\n"
                  + (f"departure_s = [{start_s + 2}, {start_s + 2}]\n" if has_releases else "")
                  + "area = { lat_deg = 0, lon_deg = 10, radius_km = 1 }\n"
                  for start_s in range(3, 27, 3))
        + '[[faults]]\nat_s = 2\naction = "cut"\ntarget = "controller:0.*"\n'
        'peer = "controller:1.*"\n')
    report = json.loads(subprocess.check_output(
        [program, "simulate", path, "--output", tmp_path / "out", "--json"]))
    assert report["admissions"]["admitted"] == (80 if has_releases else 27)
