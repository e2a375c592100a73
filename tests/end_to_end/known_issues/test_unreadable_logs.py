"""Reads of one log file fail with EIO, as those of a bad sector do."""

import pytest
from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import Cluster, write_scenario
from ring_cluster import create_users


@mark_known_issue("a node exits if it cannot read a log file")
@pytest.mark.parametrize(
    "name", ["data/controller-1/raft.log", "data/terminal-host-2/terminals.log"])
def test_one_unreadable_log_prevents_no_start(program, tmp_path, name):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path), "--customer-hosts",
                 1) as cluster:
        cluster.start_cluster()
        create_users(cluster.connect_client(), 1, 10, min_rate_bps=32_000)
        cluster.run_command("down")
        path = cluster.directory / name
        path.unlink()
        path.symlink_to("/proc/self/mem")  # No process has mapped its address 0.
        cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 0,
                            expected_statuses=(0, 3))

        def is_serving():
            result = cluster.run_program("status", "--state", cluster.directory,
                                         expected_statuses=(0, 1, 2, 3))
            return result.returncode == 0 and not cluster.get_status()["nodes_down"]

        assert_promise(poll_condition(is_serving, 12), "a node is down, or nothing serves")
