"""Service records through `backup` and `down`, while disks or directories are unusable."""

import shutil
import sqlite3
import time
from contextlib import closing

from lasting_cluster import Cluster, start_hosts
from process_cluster import wait_until
from ring_cluster import run_for, start_ring
from test_full_disk import set_disk_full
from test_service_records import admit_ferry
from test_takeover import create_customers, machines  # noqa: F401


def test_backup_has_the_records_or_fails(program, tmp_path, monkeypatch):
    with start_ring(program, tmp_path) as (cluster, client):
        user = admit_ferry(client).user
        with monkeypatch.context() as patch:
            patch.setenv("TMPDIR", str(tmp_path / "missing"))
            cluster.run_command("backup", "--output", tmp_path / "backup")
    with Cluster(program, tmp_path / "restored") as restored:
        restored.run_command("restore", tmp_path / "backup")
        restored.start_cluster()
        assert restored.connect_client().get_terminal(user).get_usage().totals.served_s >= 1

    (cluster.directory / "usage/records.sqlite").write_bytes(b"damaged" * 1000)
    assert "lacks the service records" in cluster.read_error(
        "backup", "--output", tmp_path / "incomplete", expected_status=3)


def test_backup_fails_without_the_records_of_another_machine(make_hosts, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    (tmp_path / "temporary").mkdir()
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    admit_ferry(hosts["edge"].connect_client())
    shutil.rmtree(tmp_path / "temporary")
    assert "service records of host edge" in hosts["a"].read_error(
        "backup", "--output", tmp_path / "backup", expected_status=3)


def test_down_saves_the_last_records_or_reports_their_loss(program, tmp_path):
    path = tmp_path / "state/usage/records.sqlite"
    with start_ring(program, tmp_path) as (cluster, client):
        admit_ferry(client)
        stop_s = cluster.get_status()["time_s"]
        assert cluster.run_command("down") == {"was_running": True}
        with closing(sqlite3.connect(path)) as database:
            [[end_epoch]] = database.execute("SELECT MAX(end_epoch) FROM records WHERE kind = 0")
        assert end_epoch >= 10 * stop_s - 2

        set_disk_full(cluster.start_cluster()["launcher_pid"], True)
        run_for(cluster, 1)
        [loss] = cluster.run_command("down")["lost_service_records"]
        assert "service records are lost" in loss


def test_records_of_a_machine_with_a_full_disk_reach_the_others(machines):  # noqa: F811
    edge, victim = machines["edge"], machines["victim"]
    terminal = edge.connect_client().get_terminal(create_customers(edge)[0])
    set_disk_full(victim.get_status()["launcher_pid"], True)
    run_for(edge, 3)
    served_s = terminal.get_usage().totals.served_s
    wait_until(lambda: terminal.get_usage().totals.served_s >= served_s + 3)
    assert victim.run_command("down") == {"was_running": True}
