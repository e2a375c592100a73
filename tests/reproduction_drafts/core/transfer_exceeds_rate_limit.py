"""FL13: after a move over a nearby region border, a user holds twice its rate limit for seconds.

No fault is needed. Both regions plan the user's whole capped demand during `departure_epochs`
(`AdmissionService::try_end_departure`), and the terminal accepts both grants.

--control moves the terminals within their region.
"""

import collections
import time

from cluster import Cluster, make_scenario, run_test

MAX_RATE_BPS = 2_000_000


def test_rate_limit(arguments):
    with Cluster(make_scenario((10, 70 if arguments.control else 14))) as cluster:
        cluster.start_cluster()
        cluster.prepare_area(10)
        cluster.prepare_area(14)
        terms = {"min_rate_bps": 1_000_000, "max_rate_bps": MAX_RATE_BPS}
        users = [state["user"]
                 for state in cluster.create_terminals(30, 10, terms, demand_bps=50_000_000)]
        time.sleep(2)
        cluster.send_batch("update", [{"user": user, "lat_deg": 0, "lon_deg": 14} for user in users])
        excess_counts = collections.Counter()
        for _ in range(60):
            time.sleep(0.1)
            excess_counts.update(
                user for user, state in cluster.list_terminals().items()
                if sum(link["rate_bps"] for link in state["links"]
                       if link["origin"] != "protection") > 1.5 * MAX_RATE_BPS)
        max_count = max(excess_counts.values(), default=0)
        print(f"{len(excess_counts)} users exceeded 1.5 times max_rate_bps, "
              f"for up to {max_count} samples of 0.1 s")
        return max_count > 12


run_test(test_rate_limit, __doc__)
