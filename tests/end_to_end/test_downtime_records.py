"""A downtime counts for what the committed admissions, releases and changes of fleet owe."""

import concurrent.futures
import contextlib
import shutil
import sqlite3
import time
from types import SimpleNamespace

import pytest
from customer_cluster import admit_customers, connect_client, sum_owed_s, wait_for_more_service
from lasting_cluster import Cluster
from ring_cluster import start_ring

RESTORE_KIND = 6  # `UsageRecord.RESTORE`
DOWNTIME_S = 10
TOLERANCE_S = 4
MAX_UNKNOWN_S = 35  # After the loss of a machine.


@pytest.fixture(scope="module")
def crash(program, tmp_path_factory):
    """The only machine crashes right after an admission, a change of fleet and a release."""
    with start_ring(program, tmp_path_factory.mktemp("crash")) as (cluster, _):
        client = connect_client(cluster)
        start_s = cluster.get_status()["time_s"]
        sold, released = admit_customers(client, 2, fleet="seller")
        wait_for_more_service(client, sold)
        [admitted] = admit_customers(client, 1)
        admission_s = cluster.get_status()["time_s"]
        state, _ = client.update_terminals(
            [{"user": sold, "fleet": "buyer"}, {"user": released, "release": True}])
        cluster.kill_launcher()
        time.sleep(DOWNTIME_S)
        restart_s = cluster.start_cluster()["time_s"]
        client = connect_client(cluster)
        wait_for_more_service(client, sold)
        return SimpleNamespace(
            admitted=wait_for_more_service(client, admitted).totals,
            min_owed_s=restart_s - admission_s,
            sold=client.get_fleet_usage("seller").terminals[sold],
            released=client.get_terminal(released).get_usage().totals,
            max_owed_s=state.time_s - start_s)


def test_downtime_after_an_admission_is_recorded(crash):
    assert sum_owed_s(crash.admitted) >= crash.min_owed_s, crash


def test_crash_after_a_sale_does_not_count_for_the_seller(crash):
    assert sum_owed_s(crash.sold) <= crash.max_owed_s + TOLERANCE_S, crash


def test_nothing_is_owed_after_a_release(crash):
    assert sum_owed_s(crash.released) <= crash.max_owed_s + TOLERANCE_S, crash


def test_downtime_after_a_sale_counts_for_the_buyer(serving_hosts):
    edge, client = serving_hosts["edge"], connect_client(serving_hosts["a"])
    [user] = admit_customers(client, 1, fleet="seller")
    wait_for_more_service(client, user)
    edge.run_command("down")
    client.get_terminal(user).set_fleet("buyer")
    time.sleep(DOWNTIME_S)
    edge.start_cluster()
    wait_for_more_service(client, user)
    totals = {fleet: client.get_fleet_usage(fleet).totals for fleet in ("seller", "buyer")}
    assert totals["buyer"].outage_s >= DOWNTIME_S - TOLERANCE_S, totals


def test_downtime_before_a_deletion_is_an_outage(serving_hosts):
    edge, client = serving_hosts["edge"], connect_client(serving_hosts["a"])
    deleted, kept = admit_customers(client, 2)
    wait_for_more_service(client, deleted)
    edge.run_command("down")
    time.sleep(DOWNTIME_S)
    client.delete_terminal(deleted)
    edge.start_cluster()
    wait_for_more_service(client, kept)
    totals = client.get_terminal(deleted).get_usage().totals
    assert totals.outage_s >= DOWNTIME_S - TOLERANCE_S, totals


def test_downtime_of_a_replaced_machine_is_an_outage(serving_hosts):
    edge, client = serving_hosts["edge"], connect_client(serving_hosts["a"])
    [user] = admit_customers(client, 1)
    wait_for_more_service(client, user)
    edge.kill_launcher()
    shutil.rmtree(edge.directory)
    time.sleep(MAX_UNKNOWN_S + TOLERANCE_S)
    edge.start_cluster()
    totals = wait_for_more_service(client, user).totals
    assert totals.outage_s_by_cause.get("platform_down", 0) >= TOLERANCE_S, totals


def test_service_after_a_restored_backup_is_no_outage(serving_hosts, tmp_path):
    client = connect_client(serving_hosts["a"])
    [user] = admit_customers(client, 1)
    wait_for_more_service(client, user)
    serving_hosts["a"].run_command("backup", "--output", tmp_path / "backup")
    time.sleep(DOWNTIME_S)
    loss_time_s = time.monotonic()
    for host in serving_hosts.values():
        host.kill_launcher()
        shutil.rmtree(host.directory)
    for name, host in serving_hosts.items():
        option = "--replace-host" if name == "edge" else "--host"
        host.run_command("restore", tmp_path / "backup", option, name)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(Cluster.start_cluster, serving_hosts.values()))
    downtime_s = time.monotonic() - loss_time_s
    client = connect_client(serving_hosts["a"])
    wait_for_more_service(client, user)
    totals = wait_for_more_service(client, user).totals
    assert totals.outage_s <= downtime_s + TOLERANCE_S and totals.unknown_s >= DOWNTIME_S, totals
    # A machine that is replaced later depends on this record.
    store_path = serving_hosts["a"].directory / "usage/records.sqlite"
    with contextlib.closing(sqlite3.connect(store_path)) as store:
        assert store.execute("SELECT 1 FROM records WHERE kind = ?", (RESTORE_KIND,)).fetchone()
