"""Simulates simultaneous requests in two towns that share beams."""

import json
import subprocess

SCENARIO = """
shells = [{{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }}]
gateways = [{{ lat_deg = 0, lon_deg = 9 }}, {{ lat_deg = 4, lon_deg = 22 }},
            {{ lat_deg = -4, lon_deg = -2 }}]
run = {{ duration_s = {duration_s}, warmup_s = 4 }}
scheduler = {{ region_user_count = {region_user_count}, best_effort_floor_kbps = 5000 }}
"""
POPULATION = """
[[populations]]
count = 150
min_rate_kbps = 5000
min_rate_share = {min_rate_share}
arrival_s = [1, 1]
area = {{ lat_deg = 0, lon_deg = {lon_deg}, radius_km = 1 }}
"""


def count_admissions(program, directory, region_user_count, faults="", is_best_effort=False,
                     duration_s=8):
    min_rate_share = 0 if is_best_effort else 1
    path = directory / f"{region_user_count}.toml"
    path.write_text(SCENARIO.format(region_user_count=region_user_count, duration_s=duration_s)
                    + "".join(POPULATION.format(lon_deg=lon_deg, min_rate_share=min_rate_share)
                              for lon_deg in (9.3, 10.7))
                    + faults)
    result = subprocess.run([program, "simulate", path, "--output", path.with_suffix(""), "--json"],
                            capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    return json.loads(result.stdout)["admissions"]["admitted"]
