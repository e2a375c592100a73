"""Admitted users whose terms change often lose all grants after a move to another region.

Promises B4, FL11, FL16, API4. No fault is needed. Only `weight` changes, every CHANGE_INTERVAL_S.
With --control, the same terms are repeated.
"""

import collections
import os
import time

from harness import EAST, WEST, run_reproduction, start_cluster

MIN_RATE_BPS = 500_000
CHANGE_INTERVAL_S = float(os.environ.get("CHANGE_INTERVAL_S", 0.1))
DESTINATION = WEST if "NO_MOVE" in os.environ else EAST


def shows_bug(is_control):
    with start_cluster() as cluster:
        client = cluster.connect_client()
        states = client.create_terminals(
            {**WEST, "demand_bps": MIN_RATE_BPS,
             "admission": {"min_rate_bps": index % 2 * MIN_RATE_BPS}} for index in range(10))
        client.wait_for_answers()
        time.sleep(2)
        grant_times_s = {}
        gaps_s = collections.defaultdict(float)
        for step in range(200):
            if step == 10:
                client.update_terminals({"user": state.user, **DESTINATION} for state in states)
            weight = 1 if is_control else 1 + step // round(CHANGE_INTERVAL_S * 10) % 16
            states = client.update_terminals(
                {"user": state.user, "admission": {"min_rate_bps": state.min_rate_bps, "weight": weight}}
                for state in states)
            for state in states:
                if state.granted_rate_bps > 0 or step == 0:
                    grant_times_s[state.user] = state.time_s
                gaps_s[state.user] = max(gaps_s[state.user], state.time_s - grant_times_s[state.user])
            if step % 25 == 24:
                print(f"step {step}: users by region {cluster.count_region_customers()}, "
                      f"{sum(state.granted_rate_bps == 0 for state in states)} without a grant, "
                      f"{sum(state.change_pending for state in states)} changing")
            time.sleep(0.1)
        print("longest gap of each user in seconds:", [round(gap_s, 1) for gap_s in gaps_s.values()])
        print("check:", cluster.list_violations()[:1])
        return max(gaps_s.values()) > 2


run_reproduction(shows_bug)
