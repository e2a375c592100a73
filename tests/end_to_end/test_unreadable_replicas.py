"""`backup` while the disks of replicas cannot be read."""

import time

from host_backups import create_backups, restore_backups
from lasting_cluster import USER_COUNT, Cluster, start_hosts, write_scenario


def make_unreadable(cluster, replica_index):
    """Every access to a symbolic link to itself fails, even for root."""
    cluster.run_command("fault", "kill", f"controller:0.{replica_index}")
    path = cluster.directory / f"data/controller-{replica_index}"
    path.rename(path.with_suffix(".old"))
    path.symlink_to(path)


def test_backup_needs_only_a_majority_of_the_logs(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        make_unreadable(cluster, 0)
        cluster.run_command("backup", "--output", tmp_path / "backup")
        make_unreadable(cluster, 1)
        assert "no majority" in cluster.read_error("backup", "--output", tmp_path / "incomplete",
                                                   expected_status=3)
        assert not (tmp_path / "incomplete/backup.json").exists()
    with Cluster(program, tmp_path / "restored") as restored:
        restored.run_command("restore", tmp_path / "backup")
        assert restored.start_cluster()["regions"][0]["user_count"] == USER_COUNT
        restored.wait_until_healthy()


def test_backup_relies_on_the_healthy_replicas_of_other_machines(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    make_unreadable(hosts["c"], 2)
    create_backups(hosts, hosts)
    make_unreadable(hosts["b"], 1)
    assert "no majority" in hosts["b"].read_error("backup", "--output", tmp_path / "incomplete",
                                                  expected_status=3)
    restore_backups(hosts)
    start_hosts(hosts)


def test_backup_reports_a_majority_of_corrupt_logs(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
    for index, expected_status in enumerate((0, 3)):
        path = cluster.directory / f"data/registry-{index}/raft.log"
        data = bytearray(path.read_bytes())
        data[40] ^= 0xFF
        path.write_bytes(data)
        error = cluster.read_error("backup", "--output", tmp_path / f"backup{index}",
                                   expected_status=expected_status)
    assert "no majority" in error
