"""Minimums that leave coverage in rain cannot report that rain to a new leader."""

import time

from region_cluster import start_regions
from ring_cluster import create_users, move_users

MIN_RATE_BPS = 5_000_000
RAIN = """
[[fades]]
start_s = 0
loss_db = 6
area = { lat_deg = 0, lon_deg = 70, radius_km = 50 }
"""


def measure_headroom(client, resident_users):
    count = len(create_users(client, 60, 70, min_rate_bps=MIN_RATE_BPS))
    client.delete_terminals({state.user for state in client.list_terminals()} - set(resident_users))
    return count


def test_new_leader_charges_rain_over_silent_users(program, tmp_path):
    with start_regions(program, tmp_path, (10,), RAIN) as (cluster, client):
        users = create_users(client, 50, 70, min_rate_bps=MIN_RATE_BPS)
        time.sleep(1)
        move_users(client, users, 70, 0)
        time.sleep(3)
        initial_count = measure_headroom(client, users)
        time.sleep(2)
        leader = cluster.get_region()["leader"]
        assert leader, "region 0 has no leader"
        client.inject_fault("kill", leader, None)
        time.sleep(3)
        final_count = measure_headroom(client, users)
        assert final_count <= initial_count + 2, f"headroom: {initial_count}, then {final_count}"
