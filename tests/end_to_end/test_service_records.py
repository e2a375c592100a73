"""Service records of a running cluster: their values, their formats, and what they survive."""

import csv
import datetime
import json
import shutil
import time

import pytest
import skylease
from lasting_cluster import Cluster, write_scenario
from process_cluster import TIMEOUT_S, wait_until
from ring_cluster import NO_SPLITS, run_for, start_ring
from test_full_disk import set_disk_full
from test_takeover import (  # noqa: F401
    MIN_RATE_BPS, create_customers, machines, wait_for_instance, wait_for_service,
)

FLEET = "Nord/Süd ferries"
BYTES_PER_S = MIN_RATE_BPS / 8


def admit_ferry(client, name="=Aurora, I", **terms):
    ferry = client.create_terminal(0, 12, name=name, fleet=FLEET)
    ferry.request_admission(MIN_RATE_BPS, timeout_s=TIMEOUT_S, **terms)
    wait_for_served_time(ferry, 1)
    return ferry


def wait_for_served_time(terminal, served_s):
    wait_until(lambda: terminal.get_usage().totals.served_s >= served_s)
    return terminal.get_usage()


def read_csv(client, **arguments):
    return list(csv.DictReader(client.export_usage(**arguments).splitlines()))


def test_records_show_a_failure_and_the_bytes_in_every_format(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        ferry = admit_ferry(client, max_links=1, min_uplink_bps=MIN_RATE_BPS // 4)
        [link] = ferry.wait_until(lambda state: state.granted_rate_bps, TIMEOUT_S).links
        client.inject_fault("kill", link.name, None)
        wait_until(lambda: "access_node_failure" in ferry.get_usage().totals.outage_s_by_cause)
        wait_for_service(client, [ferry.user])
        client.delete_terminal(ferry.user)
        wait_until(lambda: ferry.get_usage().totals.unknown_s == 0)

        usage = ferry.get_usage()
        totals = usage.totals
        assert (usage.name, usage.fleet) == ("=Aurora, I", FLEET)
        assert usage.days == {datetime.date(2025, 1, 1): totals}
        assert totals.outage_s == pytest.approx(sum(each.duration_s for each in usage.outages))
        assert totals.availability == pytest.approx(
            totals.served_s / (totals.served_s + totals.outage_s))
        assert totals.downlink_bytes == pytest.approx(totals.served_s * BYTES_PER_S,
                                                      abs=BYTES_PER_S)
        assert totals.uplink_bytes == pytest.approx(totals.downlink_bytes / 4, rel=0.05)
        fleet = client.get_fleet_usage(FLEET)
        assert fleet.totals == totals and fleet.terminals == {ferry.user: totals}
        assert client.get_fleet_usage("other").totals.availability is None
        [row] = read_csv(client, fleet=FLEET)
        assert (row["name"], int(row["downlink_bytes"])) == ("'=Aurora, I", totals.downlink_bytes)
        assert [row["cause"] for row in read_csv(client, user=ferry.user, table="outages")] == [
            outage.cause for outage in usage.outages]

        path = f"/v1/terminals/{ferry.user}/usage"
        for request, status, text in [
            (f"{path}?from=2025-02-30", 400, "expected a date"),
            (f"{path}?from=2023-11-28", 400, "between 2023-11-29 and 2025-01-01"),
            (f"{path}?from=2025-01-01&to=2024-12-31", 400, "from <= to"),
            (f"{path}?table=outages", 400, "requires format = csv"),
            ("/v1/terminals/0/usage", 409, "not an external terminal"),
            (f"/v1/terminals/{ferry.user + 1}/usage", 404, "does not exist"),
        ]:
            with pytest.raises(skylease.ApiError, match=f"{status}.*{text}"):
                client.transport.send_request("GET", request)
        assert len(ferry.get_usage(datetime.date(2023, 12, 1)).days) == 398


def test_records_are_divided_at_midnight_and_at_a_change_of_fleet(program, tmp_path):
    scenario = write_scenario(tmp_path, NO_SPLITS)
    scenario.write_text(scenario.read_text().replace("2025-01-01T00:00:00", "2024-12-31T23:59:45"))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        ferry = admit_ferry(client)
        cluster.wait_until_time(16)
        [sold] = client.update_terminals([{"user": ferry.user, "fleet": "buyer", "name": "Boreas"}])
        change_s = sold.time_s
        wait_until(lambda: client.get_fleet_usage("buyer").totals.served_s > 0)
        totals = client.get_fleet_usage(FLEET).totals
        assert totals.served_s + totals.outage_s == pytest.approx(change_s - 15, abs=1)
        usage = ferry.get_usage(datetime.date(2024, 12, 31))
        assert [day.served_s > 0 for day in usage.days.values()] == [True, True]
        assert (usage.name, usage.fleet) == ("Boreas", "buyer")
        [row] = read_csv(client, fleet=FLEET, table="terminals")
        assert row["name"] == "'=Aurora, I"


def test_downtime_is_an_outage_and_the_time_after_a_backup_is_unknown(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        user = admit_ferry(client).user
        stop_s = cluster.get_status()["time_s"]
        cluster.run_command("down")
        start_s = cluster.start_cluster()["time_s"]
        ferry = cluster.connect_client().get_terminal(user)
        wait_until(lambda: ferry.get_usage().totals.outage_s_by_cause.get("platform_down", 0) > 0.3)
        usage = wait_for_served_time(ferry, ferry.get_usage().totals.served_s + 1)
        downtime = next(outage for outage in usage.outages if outage.cause == "platform_down")
        assert stop_s - 0.1 <= downtime.start_s < start_s

        cluster.run_command("backup", "--output", tmp_path / "backup")
        assert "usage/records.sqlite" in json.loads(
            (tmp_path / "backup/backup.json").read_text())["digests"]
        backup_s = cluster.get_status()["time_s"]
        run_for(cluster, 2)
        cluster.run_command("down")
        shutil.rmtree(cluster.directory)
        cluster.run_program("restore", tmp_path / "backup", "--state", cluster.directory)
        cluster.start_cluster()
        ferry = cluster.connect_client().get_terminal(user)
        assert ferry.get_usage().totals.served_s >= usage.totals.served_s
        restored = wait_for_served_time(ferry, ferry.get_usage().totals.served_s + 1)
        assert not [each for each in restored.outages if backup_s <= each.start_s < backup_s + 2]
        assert restored.totals.unknown_s > 4


def test_service_on_a_full_disk_is_no_downtime_in_a_copy(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        user = admit_ferry(client).user
        set_disk_full(cluster.get_status()["launcher_pid"], True)
        run_for(cluster, 8)
        crash_s = cluster.get_status()["time_s"]
        cluster.kill_launcher()
    directory = shutil.copytree(
        cluster.directory, tmp_path / "copy", symlinks=True, copy_function=shutil.copy,
        ignore=shutil.ignore_patterns("*.socket"))
    with Cluster(program, directory) as copy:
        copy.start_cluster()
        ferry = copy.connect_client().get_terminal(user)
        usage = wait_for_served_time(ferry, ferry.get_usage().totals.served_s + 1)
        downtime = max(usage.outages, key=lambda outage: outage.duration_s)
        assert downtime.start_s > crash_s - 4


def test_service_on_a_full_disk_is_no_downtime_after_a_crash(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        user = admit_ferry(client).user
        set_disk_full(cluster.get_status()["launcher_pid"], True)
        run_for(cluster, 8)
        crash_s = cluster.get_status()["time_s"]
        cluster.crash_launcher()
        ferry = cluster.connect_client().get_terminal(user)
        usage = wait_for_served_time(ferry, ferry.get_usage().totals.served_s + 1)
        downtime = max(usage.outages, key=lambda outage: outage.duration_s)
        assert downtime.start_s > crash_s - 4 and usage.totals.unknown_s > 4


def test_copy_without_symbolic_links_starts_with_the_records(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        user = admit_ferry(client).user
    with Cluster(program, shutil.copytree(cluster.directory, tmp_path / "copy")) as copy:
        copy.start_cluster()
        assert copy.connect_client().get_terminal(user).get_usage().totals.served_s >= 1
        copy.check_safety()


def test_downtime_before_a_copy_with_new_modification_times_is_an_outage(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        user = admit_ferry(client).user
    time.sleep(5)
    directory = shutil.copytree(
        cluster.directory, tmp_path / "copy", symlinks=True, copy_function=shutil.copy)
    with Cluster(program, directory) as copy:
        copy.start_cluster()
        ferry = copy.connect_client().get_terminal(user)
        usage = wait_for_served_time(ferry, ferry.get_usage().totals.served_s + 1)
        assert usage.totals.outage_s_by_cause["platform_down"] >= 5


def test_records_survive_a_lost_machine_and_a_damaged_file(machines):  # noqa: F811
    def read_served_s(machine):
        return machine.connect_client().get_terminal(user).get_usage().totals.served_s

    edge, victim = machines["edge"], machines["victim"]
    user = create_customers(edge)[0]
    terminal = edge.connect_client().get_terminal(user)
    served_s = wait_for_served_time(terminal, 2).totals.served_s
    victim.kill_launcher()
    shutil.rmtree(victim.directory)
    wait_for_instance(edge, is_standby=True)
    wait_until(lambda: terminal.get_usage().totals.outage_s_by_cause.get("platform_down", 0) >= 1.5)
    totals = wait_for_served_time(terminal, served_s + 3).totals
    assert totals.unknown_s < 60
    assert totals.served_s + totals.outage_s + totals.unknown_s <= edge.get_status()["time_s"]

    victim.start_cluster()
    wait_until(lambda: read_served_s(victim) >= totals.served_s)
    victim.run_command("down")
    (victim.directory / "usage/records.sqlite").write_bytes(b"damaged" * 1000)
    victim.start_cluster()
    wait_until(lambda: list(victim.directory.glob("usage/records.sqlite.damaged-*")))
    wait_until(lambda: read_served_s(victim) >= totals.served_s)
