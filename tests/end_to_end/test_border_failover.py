"""A new leader that was cut off from its neighbour does not sell their full border again."""

import time

from region_cluster import count_admissions, list_region_longitudes, start_regions
from ring_cluster import create_users, list_users

MIN_RATE_BPS = 5_000_000
# The limit for the growth of a full area's admissions, which vary with the orbit.
MAX_GROWTH_FACTOR = 1.2


def test_new_leader_counts_the_minimums_of_its_neighbour(program, tmp_path):
    with start_regions(program, tmp_path, (9, 11)) as (cluster, client):
        longitudes_deg = list_region_longitudes(client)
        west_region = longitudes_deg.index(min(longitudes_deg))
        create_users(client, 1, 10.7, min_rate_bps=MIN_RATE_BPS)
        time.sleep(2)
        region = client.transport.send_request("GET", "/v1/status")["regions"][west_region]
        assert region["leader"], f"region {west_region} has no leader"
        leader = f"controller:{region['leader']}"
        client.inject_fault("cut", f"controller:{west_region}.*", None,
                            **{"except": leader, "peer": f"controller:{1 - west_region}.*"})
        create_users(client, 110, 10.7, min_rate_bps=MIN_RATE_BPS)
        client.delete_terminals(list_users(client, "refused"))
        time.sleep(3)
        create_users(client, 300, 9.3, min_rate_bps=MIN_RATE_BPS)
        time.sleep(3)
        initial_count = count_admissions(client)
        assert list_users(client, "refused"), "expected a full area"
        client.inject_fault("kill", leader, None)
        time.sleep(15)
        assert count_admissions(client) <= MAX_GROWTH_FACTOR * initial_count
