"""Service records have a wrong fleet or cause, or expire early."""

import csv
import datetime

from customer_cluster import admit_customers, connect_client, wait_for_more_service
from expected_failure import assert_promise, mark_known_issue, poll_condition
from process_cluster import wait_until
from ring_cluster import run_for, start_ring
from test_clocks import build_clock_library

DAY_S = 86_400


def restart_on_day(cluster, day_index, tmp_path, monkeypatch):
    """Restarts `cluster` with a wall clock that is `day_index` days ahead, and returns a client."""
    cluster.run_command("down")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(build_clock_library(tmp_path, -day_index * DAY_S)))
        cluster.start_cluster()
    return connect_client(cluster)


@mark_known_issue("each row of a terminal's CSV has the last fleet of the period")
def test_csv_names_the_seller_for_days_before_a_sale(program, tmp_path, monkeypatch):
    with start_ring(program, tmp_path) as (cluster, _):
        client = connect_client(cluster)
        [user] = admit_customers(client, 1, fleet="seller")
        wait_for_more_service(client, user)
        client = restart_on_day(cluster, 1, tmp_path, monkeypatch)
        wait_for_more_service(client, user)
        client.get_terminal(user).set_fleet("buyer")
        wait_until(lambda: client.get_fleet_usage("buyer").totals.served_s > 0)
        rows = list(csv.DictReader(client.export_usage(user=user).splitlines()))
        fleets = {row["fleet"] for row in rows if row["from"] == "2025-01-01"}
        assert_promise(fleets == {"seller"}, rows)


@mark_known_issue("a downtime expires with the record that precedes it")
def test_downtime_is_kept_for_400_days(program, tmp_path, monkeypatch):
    def get_outage_s():
        days = datetime.date(2025, 1, 11), datetime.date(2025, 1, 20)
        return client.get_terminal(user).get_usage(*days).totals.outage_s

    with start_ring(program, tmp_path) as (cluster, _):
        client = connect_client(cluster)
        [user] = admit_customers(client, 1)
        wait_for_more_service(client, user)
        client = restart_on_day(cluster, 30, tmp_path, monkeypatch)
        wait_until(lambda: get_outage_s() == 10 * DAY_S)
        client = restart_on_day(cluster, 402, tmp_path, monkeypatch)
        assert_promise(not poll_condition(lambda: get_outage_s() != 10 * DAY_S, 10), get_outage_s())


@mark_known_issue("a suspension is the cause `suspended` even if capacity did not cause it")
def test_loss_of_all_gateways_is_no_lack_of_capacity(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, _):
        client = connect_client(cluster)
        [user] = admit_customers(client, 1)
        wait_for_more_service(client, user)
        client.inject_fault("kill", "gateway:*", 8)
        run_for(cluster, 12)
        totals = wait_for_more_service(client, user).totals
        assert_promise(totals.outage_s_by_cause.get("suspended", 0) < 2, totals)
