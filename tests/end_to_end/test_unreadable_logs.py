"""Reads of one log file fail with EIO, as those of a bad sector do."""

import pytest

from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import wait_until
from ring_cluster import create_users

TERMINAL_LOG = "data/terminal-host-2/terminals.log"
TERMINAL_LOG_COPY = "cluster/terminal-host-2/terminals.log.backup"


@pytest.fixture
def cluster(program, tmp_path):
    """Is stopped, and has one admitted customer."""
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path), "--customer-hosts",
                 1) as stopped:
        stopped.start_cluster()
        create_users(stopped.connect_client(), 1, 10, min_rate_bps=32_000)
        stopped.wait_until_healthy(USER_COUNT + 1)
        stopped.run_command("down")
        yield stopped


def make_unreadable(path):
    """No process has mapped its address 0."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


@pytest.mark.parametrize("name", ["data/controller-1/raft.log", TERMINAL_LOG, TERMINAL_LOG_COPY])
def test_one_unreadable_log_prevents_no_start_or_backup(cluster, tmp_path, name):
    path = cluster.directory / name
    make_unreadable(path)
    cluster.run_command("backup", "--output", tmp_path / "backup")
    cluster.start_cluster()
    cluster.wait_until_healthy(USER_COUNT + 1)
    wait_until(lambda: not path.is_symlink())
    assert path.with_name(path.name + ".unreadable").is_symlink()
    cluster.run_command("down")
    assert "omitted" not in cluster.read_error("backup", "--output", tmp_path / "repaired",
                                               expected_status=0)
    with Cluster(cluster.program, tmp_path / "restored") as restored:
        restored.run_command("restore", tmp_path / "backup")
        restored.start_cluster()
        restored.wait_until_healthy(USER_COUNT + 1)


def test_host_replaces_neither_of_two_unreadable_copies(cluster, tmp_path):
    paths = [cluster.directory / name for name in (TERMINAL_LOG, TERMINAL_LOG_COPY)]
    for path in paths:
        make_unreadable(path)
    cluster.run_program("up", "--state", cluster.directory, "--timeout-s", 0,
                        expected_statuses=(3,))
    wait_until(lambda: "is damaged" in (cluster.directory / "logs/terminal-host-2.log").read_text())
    assert all(path.is_symlink() for path in paths)
