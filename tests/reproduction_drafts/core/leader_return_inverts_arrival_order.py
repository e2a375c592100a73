"""FL7, FL10, B2: when a leader returns, later arrivals preempt earlier ones.

While the controllers are paused, 30 ships enter an empty area. From 2 s later, others overfill it,
and only those are suspended. When a leader returns, `RankReviewer::finish_review` commits the epoch
of its review, not that of the arrival, which no report contains. Early ships then rank below later
arrivals, are preempted and stay suspended.

--control does not pause the controllers.
"""

import time

from cluster import Cluster, make_scenario, require_condition, run_test

TERMS = {"min_rate_bps": 4_000_000}
LONGITUDES_DEG = (-175, -150, -125, -100, -75, -50, -25, 40, 65, 90, 115, 140)


def test_arrival_order(arguments):
    with Cluster(make_scenario()) as cluster:
        cluster.start_cluster()
        cluster.send_batch("create", [{"lat_deg": 0, "lon_deg": lon_deg, "admission": {}}
                                      for lon_deg in (*LONGITUDES_DEG, 10, 165)])
        time.sleep(2)

        def create_ships(count, lon_deg):
            return [state["user"] for state in cluster.create_terminals(count, lon_deg, TERMS)
                    if state["admission"] == "admitted"]

        def move_ships(users):
            cluster.send_batch(
                "update", [{"user": user, "lat_deg": 0, "lon_deg": 10} for user in users])

        def count_suspended(users):
            states = cluster.list_terminals()
            return sum(states[user]["admission"] == "suspended" for user in users)

        late_users = [user for lon_deg in LONGITUDES_DEG for user in create_ships(70, lon_deg)]
        early_users = create_ships(30, 165)
        if not arguments.control:
            cluster.require_command("fault", "pause", "controller:*")
        time.sleep(0.5)
        move_ships(early_users)
        time.sleep(2)
        for start in range(0, len(late_users), 70):
            move_ships(late_users[start:start + 70])
            time.sleep(0.1)
        time.sleep(2)
        require_condition(count_suspended(late_users) and not count_suspended(early_users),
                          "expected a shortage that suspends only late_users")
        cluster.run_command("fault", "heal", "*")
        counts = []
        for _ in range(4):
            time.sleep(4)
            counts.append(count_suspended(early_users))
            print(f"suspended: {counts[-1]} of {len(early_users)} early ships, "
                  f"{count_suspended(late_users)} of {len(late_users)} late ships")
        return any(counts)


run_test(test_arrival_order, __doc__)
