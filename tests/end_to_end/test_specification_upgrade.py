"""`up` imports the network and layout of a version that kept them outside the registry.

Commit 701d347 wrote the archive of version 4, and ef176245 that of version 5. Each cluster has
customers, a split and an `apply`. Of three machines, c has missed the `apply` and a move.
"""

import concurrent.futures
import json
import time

import pytest

from lasting_cluster import USER_COUNT, Cluster
from layout_recovery import list_replica_names, run_without_waiting
from process_cluster import wait_until
from stored_states import (
    check_changes, open_stored_hosts, read_expected_terminals, read_state_version, set_start_time,
    unpack_archive, wait_for_import,
)


@pytest.fixture(params=[4, 5])
def version(request, tmp_path):
    unpack_archive(f"state_version_{request.param}_changes.tar.xz", tmp_path)
    return request.param


def check_specification(cluster):
    """The imported network and layout accept further changes."""
    assert all(region["user_count"] for region in cluster.get_status()["regions"])
    assert len(cluster.get_status()["regions"]) == 2
    assert cluster.run_command("apply", "--retire", "cell:harbour")["retired_cells"] == ["harbour"]
    cluster.run_command("move", "1.0")
    assert json.loads((cluster.directory / "scenario.bin").read_bytes())["revision"] == 2


@pytest.mark.parametrize("source", ["state", "backup"])
def test_one_machine_keeps_its_split_its_network_and_its_drain(program, tmp_path, version, source):
    expected = read_expected_terminals(tmp_path / "one")
    directory = tmp_path / "one" / ("state" if source == "state" else "restored")
    with Cluster(program, directory) as cluster:
        if source == "backup":
            cluster.run_command("restore", tmp_path / "one/backup")
        set_start_time(directory, time.time() - 60)
        assert cluster.start_cluster()["nodes_draining"] == ["satellite:40"]
        assert read_state_version(directory / "before-upgrade") == version
        wait_for_import(cluster, expected)
        check_specification(cluster)
        check_changes(cluster, expected)
        cluster.check_safety()


@pytest.mark.parametrize("first_name", "ac")
def test_three_machines_agree_on_the_newest_network_and_layout(program, tmp_path, version,
                                                               first_name):
    expected = read_expected_terminals(tmp_path / "hosts")
    with open_stored_hosts(program, tmp_path / "hosts") as hosts:
        first = hosts.pop(first_name)
        run_without_waiting(first, "up", *first.up_arguments)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(Cluster.start_cluster, hosts.values()))
        hosts[first_name] = first
        for host in hosts.values():
            wait_until(lambda: list_replica_names(host) == [f"controller:0.{n}" for n in (0, 2, 3)])
            wait_for_import(host, expected)
        check_specification(hosts["c"])
        wait_until(lambda: not hosts["a"].get_status()["host_differences"])
        check_changes(first, expected)
        first.wait_until_healthy(USER_COUNT)
