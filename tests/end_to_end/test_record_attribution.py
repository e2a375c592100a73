"""The fleet, the cause and the expiry of service records."""

import csv
import datetime

from customer_cluster import admit_customers, connect_client, wait_for_more_service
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
        assert fleets == {"seller"}, rows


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
        run_for(cluster, 10)
        assert get_outage_s() == 10 * DAY_S


def test_loss_of_all_gateways_is_no_lack_of_capacity(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, _):
        client = connect_client(cluster)
        [user] = admit_customers(client, 1)
        wait_for_more_service(client, user)
        client.inject_fault("kill", "gateway:*", 8)
        run_for(cluster, 12)
        totals = wait_for_more_service(client, user).totals
        assert totals.outage_s_by_cause.get("suspended", 0) < 2, totals
        assert totals.outage_s > 6
