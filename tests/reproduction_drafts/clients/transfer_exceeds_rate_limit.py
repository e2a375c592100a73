"""After a transfer, the grants of both regions together exceed the rate limit (FL13).

No fault is needed. Terminals with max_rate_bps = 2,000,000 cross the border of two regions.
With --control, they move the same distance inside one region.
"""

import collections
import time

from harness import run_reproduction, start_cluster

MAX_RATE_BPS = 2_000_000


def shows_bug(is_control):
    with start_cluster() as cluster:
        client = cluster.connect_client()
        lon_deg = 44.3 if is_control else 54.3
        states = client.create_terminals(
            {"lat_deg": 0, "lon_deg": lon_deg, "demand_bps": 5 * MAX_RATE_BPS,
             "admission": {"min_rate_bps": index % 2 * 500_000, "max_rate_bps": MAX_RATE_BPS}}
            for index in range(40))
        client.wait_for_answers()
        time.sleep(3)
        print("users by region before:", cluster.count_region_customers())
        client.update_terminals(
            {"user": state.user, "lat_deg": 0, "lon_deg": lon_deg + 1.4} for state in states)
        excesses = collections.defaultdict(list)
        for _ in range(80):
            for state in client.list_terminals():
                if state.granted_rate_bps > 1.2 * MAX_RATE_BPS:
                    excesses[state.user].append(state)
            time.sleep(0.1)
        print("users by region after:", cluster.count_region_customers())
        lasting = [samples for samples in excesses.values() if len(samples) >= 15]
        print(f"{len(lasting)} of 40 users exceeded the limit by 20% for at least 1.5 s")
        for samples in lasting[:2]:
            print(f"{samples[-1].time_s - samples[0].time_s:.1f} s:",
                  [(link.region, link.origin, link.rate_bps) for link in samples[10].links])
        return bool(lasting)


run_reproduction(shows_bug)
