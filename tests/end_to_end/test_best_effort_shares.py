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
