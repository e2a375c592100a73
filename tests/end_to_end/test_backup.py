"""`backup` and `restore` on one machine. test_host_operations.py has several machines."""

import concurrent.futures
import contextlib
import os
import sqlite3
import threading

import pytest

from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import TIMEOUT_S, export_table, wait_until


@pytest.fixture
def cluster(program, tmp_path):
    scenario = write_scenario(tmp_path)
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        yield cluster


def back_up_during_admissions(cluster, backup_directory):
    """Returns the users whose admission was acknowledged before the backup began."""
    client = cluster.connect_client()
    admitted_users = []
    stop = threading.Event()

    def admit_customers():
        while not stop.is_set() and len(admitted_users) < 200:
            terminal = client.create_terminal(0, 10)
            terminal.request_admission(0, timeout_s=TIMEOUT_S)
            admitted_users.append(terminal.user)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(admit_customers) for _ in range(4)]
        try:
            wait_until(lambda: len(admitted_users) >= 20 or any(each.done() for each in futures))
            earlier_users = list(admitted_users)
            cluster.run_command("backup", "--output", backup_directory)
        finally:
            stop.set()
    for future in futures:
        future.result()
    return earlier_users


def test_restore_keeps_admissions_and_exceeds_all_lost_terms(cluster, run_skylease, tmp_path):
    cluster.run_command("drain", "gateway:c")
    users = back_up_during_admissions(cluster, tmp_path / "backup")
    for _ in range(3):
        old_term = cluster.get_region()["term"]
        cluster.run_command("restart", "leader:town")
        assert cluster.get_region()["term"] > old_term

    with Cluster(cluster.program, tmp_path / "restored") as restored:
        restored.run_command("restore", tmp_path / "backup")
        assert "a copy of this cluster is running" in restored.read_error("up")
        cluster.run_command("down")
        assert restored.start_cluster()["nodes_draining"] == ["gateway:c"]
        assert "a copy of this cluster is running" in cluster.read_error("up")
        client = restored.connect_client()
        assert {client.get_terminal(user).get_state().admission for user in users} == {"admitted"}
        wait_until(lambda: restored.get_region()["user_count"]
                   == restored.count_acknowledged_users() >= USER_COUNT + len(users))
        restored.wait_until_time(restored.get_status()["time_s"] + 1)
        restored.run_command("down")
        assert restored.check_safety()[0]["valid"]

    for table, old_column, new_column in [("plans", "term", "term"),
                                          ("grants", "version", "version"),
                                          ("grants", "end_epoch", "start_epoch")]:
        old_rows = export_table(run_skylease, cluster.directory, table)
        new_rows = export_table(run_skylease, restored.directory, table)
        assert (max(int(row[old_column]) for row in old_rows)
                < min(int(row[new_column]) for row in new_rows)), old_column


def test_backup_and_restore_replace_nothing_and_reject_damage(cluster, tmp_path):
    backup = tmp_path / "backup"
    cluster.run_command("down")
    cluster.run_command("backup", "--output", backup)
    assert all(path.stat().st_mode & 0o077 == 0 for path in backup.rglob("*") if path.is_file())
    assert "new or empty" in cluster.read_error("backup", "--output", backup)
    assert "new or empty" in cluster.read_error("restore", backup)
    assert "is a backup" in Cluster(cluster.program, backup).read_error("up")

    restored = Cluster(cluster.program, tmp_path / "restored")
    assert "holds no cluster" in restored.read_error("backup", "--output", tmp_path / "other")
    log = backup / "data/controller-1/raft.log"
    log.write_bytes(log.read_bytes()[:-1])
    assert "controller-1/raft.log is damaged" in restored.read_error("restore", backup)
    (backup / "backup.json").unlink()
    assert "backup.json" in restored.read_error("restore", backup)
    assert not restored.directory.exists()


def test_memory_of_backup_and_restore_is_independent_of_file_sizes(cluster, tmp_path):
    def measure_peak_bytes(*arguments):
        pid = os.posix_spawn(cluster.program, [cluster.program, *arguments], os.environ)
        _, status, usage = os.wait4(pid, 0)
        assert status == 0
        return usage.ru_maxrss << 10

    cluster.run_command("down")
    # A new process inherits the peak of its parent.
    file_bytes = ((measure_peak_bytes("--version") >> 20) + 64) << 20
    (cluster.directory / "usage").mkdir(exist_ok=True)
    with contextlib.closing(sqlite3.connect(cluster.directory / "usage/records.sqlite")) as store:
        store.execute("CREATE TABLE padding (body BLOB)")
        store.executemany("INSERT INTO padding VALUES (zeroblob(?))",
                          [(1 << 20,)] * (file_bytes >> 20))
        store.commit()
    backup = tmp_path / "backup"
    assert measure_peak_bytes("backup", "--state", cluster.directory,
                              "--output", backup) < file_bytes
    assert measure_peak_bytes("restore", backup, "--state", tmp_path / "restored") < file_bytes
    assert (tmp_path / "restored/usage/records.sqlite").stat().st_size > file_bytes


def test_simulate_leaves_backups_and_state_directories_alone(cluster, tmp_path):
    def simulate_into(output_directory, expected_status):
        return cluster.run_program("simulate", tmp_path / "ring.toml", "--output", output_directory,
                                   expected_statuses=(expected_status,)).stderr

    assert "belongs to" in simulate_into(cluster.directory / "data/gateway-0", 2)
    assert not list((cluster.directory / "data/gateway-0").iterdir())
    for name in ("data", "hosts"):
        output_directory = tmp_path / f"run-{name}"
        simulate_into(output_directory, 0)
        cluster.run_command("backup", "--output", output_directory / name / "backups/monday")
        paths = set(output_directory.rglob("*"))
        assert "contains the backup" in simulate_into(output_directory, 2)
        assert set(output_directory.rglob("*")) == paths
