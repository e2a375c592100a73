"""A confirmed change depends only on the registry's logs."""

import shutil

import pytest
import skylease
from process_cluster import wait_until
from region_cluster import start_regions
from ring_cluster import fail_without_commit, start_ring


def test_only_committed_changes_are_confirmed(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        cluster.run_command("fault", "pause", "controller:*")
        user = client.create_terminal(0, 10).user
        cluster.run_command("fault", "pause", "registry:*")
        fail_without_commit(client.create_terminal, 0, 10)
        cluster.run_command("down")
        for directory in list(cluster.directory.glob("*/terminal-host-*/")):
            if directory.is_dir():
                shutil.rmtree(directory)
        cluster.start_cluster()
        assert [state.user for state in cluster.connect_client().list_terminals()] == [user]


def test_deletion_survives_an_old_terminal_log_while_regions_are_silent(program, tmp_path):
    with start_regions(program, tmp_path, (10, 70)) as (cluster, client):
        user = client.create_terminal(0, 10).user
        client.get_terminal(user).request_admission()
        cluster.run_command("down")
        logs = {path: path.read_bytes() for path in cluster.directory.glob("*/*/terminals.log*")}
        cluster.start_cluster()
        cluster.run_command("fault", "kill", "controller:0.*")
        cluster.connect_client().delete_terminal(user)
        cluster.run_command("down")
        for path, contents in logs.items():
            path.write_bytes(contents)
        # Without its logs, region 1 has no leader after the start.
        for directory in sorted(cluster.directory.glob("data/controller-*"))[3:]:
            shutil.rmtree(directory)
        cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 5,
                            expected_statuses=(3,))
        wait_until(lambda: cluster.get_status()["registry"]["leader"])
        client = cluster.connect_client()
        with pytest.raises(skylease.ApiError, match="404.*was deleted"):
            client.get_terminal(user).get_state()
        assert not list(client.list_terminals())
        wait_until(lambda: cluster.get_region()["user_count"] == 20)
