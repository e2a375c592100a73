"""`up` moves the customers of a version without the registry into it.

Commit 701d347 wrote the archives. Their terminals.json is what its API listed last.
"""

import concurrent.futures
import shutil
import time

import pytest

from lasting_cluster import Cluster
from layout_recovery import run_without_waiting
from process_cluster import wait_until
from stored_states import (
    check_changes, open_stored_hosts, read_expected_terminals, read_state_version, set_start_time,
    unpack_archive, wait_for_import,
)


@pytest.fixture
def cluster(program, tmp_path):
    """All three replicas of its region have moved."""
    unpack_archive("state_version_4.tar.xz", tmp_path)
    set_start_time(tmp_path / "state", time.time() - 60)
    with Cluster(program, tmp_path / "state") as cluster:
        yield cluster


def test_one_machine_keeps_its_customers_and_a_backup_of_the_old_state(cluster, tmp_path):
    expected = read_expected_terminals(tmp_path)
    old_log = (cluster.directory / "data/controller-3/raft.log").read_bytes()
    for _ in range(2):
        cluster.start_cluster()
        wait_for_import(cluster, expected)
        cluster.run_command("down")
        backup = cluster.directory / "before-upgrade"
        assert (read_state_version(backup), read_state_version(cluster.directory)) == (4, 7)
        assert (backup / "data/controller-3/raft.log").read_bytes() == old_log
    with Cluster(cluster.program, tmp_path / "restored") as restored:
        restored.run_command("restore", backup)
        restored.start_cluster()
        wait_for_import(restored, expected)
        check_changes(restored, expected)
        restored.check_safety()


def test_upgrade_continues_after_an_interruption_at_each_step(cluster, tmp_path):
    expected = read_expected_terminals(tmp_path)
    (cluster.directory / "before-upgrade.new/cluster").mkdir(parents=True)
    # A file in place of a data directory fails the start after the backup and the first log.
    (cluster.directory / "data/registry-4").touch()
    cluster.run_program("up", "--state", cluster.directory, expected_statuses=(2, 3))
    assert (cluster.directory / "data/registry-3/raft.log").exists()
    assert read_state_version(cluster.directory) == 4
    (cluster.directory / "data/registry-4").unlink()
    run_without_waiting(cluster, "up")
    cluster.crash_launcher()
    wait_for_import(cluster, expected)
    check_changes(cluster, expected)


def test_registry_is_not_created_again_after_the_loss_of_its_logs(cluster, tmp_path):
    cluster.start_cluster()
    wait_for_import(cluster, read_expected_terminals(tmp_path))
    cluster.run_command("down")
    for directory in cluster.directory.glob("data/registry-*"):
        shutil.rmtree(directory)
    cluster.wait_until_time(cluster.start_cluster()["time_s"] + 3)
    status = cluster.get_status()
    assert status["serving"] and status["registry"]["leader"] is None


@pytest.fixture
def hosts(program, tmp_path):
    """Each machine gave out the name `shared`, and controller:0.1 has moved."""
    unpack_archive("state_version_4_hosts.tar.xz", tmp_path)
    with open_stored_hosts(program, tmp_path) as stored_hosts:
        yield stored_hosts


@pytest.mark.parametrize("order", ["abc", "cba"])
def test_machines_upgrade_in_any_order_and_keep_duplicate_names(hosts, tmp_path, order):
    expected = read_expected_terminals(tmp_path)
    for name in order[:2]:
        run_without_waiting(hosts[name], "up", *hosts[name].up_arguments)
    first = hosts[order[0]]
    first.wait_until_time(first.get_status()["time_s"] + 2)
    assert first.get_status()["registry"]["leader"] is None
    first.kill_launcher()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(Cluster.start_cluster, [first, hosts[order[2]]]))
    for host in hosts.values():
        wait_for_import(host, expected)
    assert first.get_status()["registry"]["duplicate_names"] == 1
    assert '"shared"' in first.run_program("status", "--state", first.directory).stdout
    page = first.connect_client().transport.send_request("GET", "/v1/terminals?name=shared")
    assert len(page["terminals"]) == 3
    check_changes(first, expected)
    assert first.get_status()["registry"]["duplicate_names"] == 0


def upgrade_without_host_c(hosts):
    """Follows the changelog's steps for a lost machine, and returns the cluster of host a."""
    del hosts["c"]
    for host in hosts.values():
        run_without_waiting(host, "up", *host.up_arguments)
    first = hosts["a"]
    wait_until(lambda: not {"registry:0", "registry:3"} & set(first.get_status()["nodes_down"]))
    for host in hosts.values():
        run_without_waiting(host, "recover", "--registry", "--accept-data-loss")
    wait_until(lambda: first.get_status()["registry"]["leader"])
    # The region restarted without c too, so it cannot compare all logs.
    for host in hosts.values():
        run_without_waiting(host, "recover", "--region", 0, "--accept-data-loss")
    assert first.run_command("retire-host", "c")["added_replicas"]
    return first


def test_upgrade_continues_without_a_lost_machine(hosts):
    first = upgrade_without_host_c(hosts)
    wait_until(lambda: first.get_status()["registry"]["voting_count"] == 3)
