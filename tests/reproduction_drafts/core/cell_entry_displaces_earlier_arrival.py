"""FL10: an API terminal that enters a full cell without changing its tile preempts earlier arrivals.

The region has no leader.
`update_cell_proximity` sets `cell_entry_epoch` only if `speed_km_per_epoch > 0`,
which is false for external terminals, so the terminal keeps the rank of its entry into the tile.

--control enters the cell from another tile.
"""

import time

from cluster import Cluster, make_scenario, require_condition, run_test

CELL_LAT_DEG = 30.05
CELL = f"[[ground_cells]]\nlat_deg = {CELL_LAT_DEG}\nlon_deg = 10\nradius_km = 1\n"
TERMS = {"min_rate_bps": 10_000_000}


def test_cell_entry(arguments):
    with Cluster(make_scenario() + CELL) as cluster:
        cluster.start_cluster()

        def move_terminals(users, lat_deg):
            cluster.send_batch(
                "update", [{"user": user, "lat_deg": lat_deg, "lon_deg": 10} for user in users])
            time.sleep(4)

        def list_served_users(users):
            states = cluster.list_terminals()
            return {user for user in users if states[user]["admission"] == "admitted" and sum(
                link["rate_bps"] for link in states[user]["links"]) >= TERMS["min_rate_bps"]}

        users = []
        for lon_deg in 10, 60, 110:
            cluster.prepare_area(lon_deg)
            users += [state["user"] for state in cluster.create_terminals(30, lon_deg, TERMS)
                      if state["admission"] == "admitted"]
        late_users, early_users = users[:5], users[5:]
        move_terminals(late_users, CELL_LAT_DEG + (1 if arguments.control else -0.012))
        move_terminals(early_users, CELL_LAT_DEG)
        served_users = list_served_users(early_users)
        require_condition(0 < len(served_users) < len(early_users),
                          f"the cell serves {len(served_users)} of {len(early_users)} minimums")
        require_condition(not list_served_users(late_users), "late_users are already served")
        cluster.require_api("POST", "/v1/faults", {"action": "kill", "target": "controller:*"})
        move_terminals(late_users, CELL_LAT_DEG)
        displaced_users = served_users - list_served_users(early_users)
        print(f"{len(displaced_users)} of {len(served_users)} earlier arrivals lost their minimum; "
              f"{len(list_served_users(late_users))} of 5 later arrivals are served")
        return bool(displaced_users)


run_test(test_cell_entry, __doc__)
