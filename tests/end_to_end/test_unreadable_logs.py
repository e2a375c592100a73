"""Reads of one log file fail with EIO, as those of a bad sector do."""

import pytest
from lasting_cluster import USER_COUNT, Cluster, write_scenario
from ring_cluster import create_users


@pytest.mark.parametrize("name", ["data/controller-1/raft.log", "data/registry-1/raft.log",
                                  "data/terminal-host-2/terminals.log"])
def test_one_unreadable_log_prevents_no_start(program, tmp_path, name):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path), "--customer-hosts",
                 1) as cluster:
        cluster.start_cluster()
        create_users(cluster.connect_client(), 1, 10, min_rate_bps=32_000)
        cluster.run_command("down")
        path = cluster.directory / name
        path.unlink()
        path.symlink_to("/proc/self/mem")  # No process has mapped its address 0.
        cluster.start_cluster()
        cluster.wait_until_healthy(USER_COUNT + 1)
        (kept_path,) = path.parent.glob(path.name + ".replaced-unreadable-*")
        assert kept_path.is_symlink()
