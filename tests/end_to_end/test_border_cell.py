"""Two regions sell the capacity of one cell once, although they do not learn each other's loads."""

import json
import subprocess

import pytest

NETWORK = """
shells = [{ satellites = 4, planes = 1, inclination_deg = 0 }]
gateways = [{ lat_deg = 48, lon_deg = 5 }, { lat_deg = 52, lon_deg = 15 }]
run = { duration_s = 16 }
scheduler = { region_user_count = 121 }
"""
POPULATION = """
[[populations]]
name = "{name}"
count = {count}
min_rate_kbps = {min_rate_kbps}
min_rate_share = {min_rate_share}
demand_kbps = 1
arrival_s = [{arrival_s}, {arrival_s}]
area = {{ lat_deg = 50, lon_deg = {lon_deg}, radius_km = 1 }}
"""
CELL = '[[ground_cells]]\nname = "{}"\nlat_deg = 50\nlon_deg = {}\nradius_km = {}\n'
FAULT = '[[faults]]\nat_s = {}\naction = "{}"\ntarget = "{}"\n{}\n'
CUT = FAULT.format(4, "cut", "controller:0.*", 'peer = "controller:1.*"')


def make_scenario(arrivals_s, inland_cell_count):
    """Each region has an inland town with its own cells, and half of the border cell's users."""
    text = NETWORK
    for side, sign, arrival_s in zip(("west", "east"), (-1, 1), arrivals_s):
        for name, count, share, start_s, offset_deg in (
                ("town", 20, 0, 0, 3), ("first", 1, 1, 2 - sign / 2, 0.3),
                ("border", 100, 1, arrival_s, 0.3)):
            text += POPULATION.format(name=f"{side}-{name}", count=count, min_rate_kbps=10_000,
                                      min_rate_share=share, arrival_s=start_s,
                                      lon_deg=10 + sign * offset_deg)
        text += "".join(CELL.format(f"{side}{index}", 10 + sign * (3 + index / 1000), 15)
                        for index in range(inland_cell_count))
    return text + CELL.format("border", 10, 50)


def count_minimums(program, directory, text):
    directory.mkdir()
    path = directory / "scenario.toml"
    path.write_text(text)
    result = subprocess.run([program, "simulate", path, "--json", "--output", directory / "out"],
                            capture_output=True)
    assert result.returncode in (0, 1), result.stderr
    return json.loads(result.stdout)["admissions"]["admitted_minimums"]


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("scenario, faults", [
    pytest.param(make_scenario((5, 8), 1), CUT + FAULT.format(7, "kill", "controller:0.*", ""),
                 id="unpublished_admissions"),
    pytest.param(
        make_scenario((6, 6), 60),
        CUT + FAULT.format(4, "cut", "controller:0.*", 'peer = "cell:east*"')
        + FAULT.format(4, "cut", "controller:1.*", 'peer = "cell:west*"'),
        id="one_common_access_node"),
])
def test_regions_share_a_border_cell(program, tmp_path, scenario, faults, seed):
    scenario = scenario.replace("duration_s = 16", f"duration_s = 16, seed = {seed}")
    capacity = count_minimums(program, tmp_path / "control", scenario)
    assert 10 < capacity < 100, f"expected a full cell, admitted {capacity}"
    admitted_count = count_minimums(program, tmp_path / "faults", scenario + faults)
    assert admitted_count <= capacity + 2, f"{admitted_count} admitted, {capacity} fit"
