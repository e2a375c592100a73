"""A new leader admits soon, although its neighbour's loads span many reordered datagrams."""

import json
import subprocess

from region_cluster import NETWORK

SCENARIO = NETWORK.replace("planes = 1", "planes = 1, altitude_km = 2000").replace(
    "region_user_count = 20", "region_user_count = 40000, best_effort_floor_kbps = 1") + """
run = { duration_s = 9, warmup_s = 4 }
relay = [{ delay_ms = [20, 80] }]
faults = [{ at_s = 4, action = "kill", target = "leader:rural" }]
[[populations]]
name = "rural"
count = 79900
demand_kbps = 10
off_s = 1000
arrival_s = [0, 1]
area = { lat_deg = 0, lon_deg = 10, radius_km = 9000 }
[[populations]]
name = "late"
count = 100
min_rate_kbps = 100
arrival_s = [5, 6]
area = { lat_deg = 0, lon_deg = 10, radius_km = 1000 }
"""


def test_requests_are_admitted_within_3_s_after_a_failover(program, tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text(SCENARIO)
    result = subprocess.run([program, "simulate", path, "--output", tmp_path / "run", "--json"],
                            capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    assert json.loads(result.stdout)["populations"]["late"]["admitted"] == 100
