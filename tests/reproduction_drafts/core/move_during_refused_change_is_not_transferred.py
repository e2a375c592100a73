"""API4, FL14: a terminal that moves while a change is being refused stays in its old region.

No fault is needed. An admitted terminal requests a minimum that is refused, and a separate call
then moves it to another region. `TransferService::handle_report` ignores a user that has a
proposal, and a request's report starts no transfer. A refusal leaves the terms unchanged, so
`adopt_terms` does not make the terminal report again. The old region then serves the user
indefinitely, and the new region's admission control does not count it.

--control waits for the refusal before the move.
"""

import time

from cluster import Cluster, make_scenario, run_test
from ledger_reader import read_ledgers


def test_move_during_change(arguments):
    with Cluster(make_scenario((10, 70))) as cluster:
        cluster.start_cluster()
        cluster.prepare_area(10)
        cluster.prepare_area(70)
        users = [state["user"]
                 for state in cluster.create_terminals(30, 10, {"min_rate_bps": 100_000})]
        for user in users:
            cluster.send_batch(
                "update", [{"user": user, "admission": {"min_rate_bps": 4_000_000_000}}])
            if arguments.control:
                cluster.wait_for_answers([user])
            cluster.send_batch("update", [{"user": user, "lat_deg": 0, "lon_deg": 70}])
            time.sleep(0.03)
        time.sleep(15)
        ledger = read_ledgers(cluster.state)[0]
        remaining_count = sum(ledger[user].state == "admitted" for user in users)
        print(f"15 s after the move, the old region holds {remaining_count} of {len(users)} users")
        return remaining_count > 0


run_test(test_move_during_change, __doc__)
