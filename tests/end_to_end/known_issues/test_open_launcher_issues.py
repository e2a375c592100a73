"""Starts and updates that meet a full disk."""

import resource
import subprocess

import pytest

from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import Cluster, write_scenario
from process_cluster import find_node_processes


@pytest.fixture
def cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as started:
        started.start_cluster()
        yield started


@mark_known_issue("up exits on a full disk, and does not wait for space")
def test_up_continues_once_the_disk_has_space(cluster):
    cluster.run_command("down")
    with subprocess.Popen(
        [cluster.program, "up", "--foreground", "--state", cluster.directory],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY)),
    ) as launcher:
        try:
            has_exited = poll_condition(lambda: launcher.poll() is not None, 5)
            assert_promise(not has_exited, f"up exited with {launcher.returncode}")
            resource.prlimit(launcher.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
            assert_promise(poll_condition(lambda: find_node_processes(cluster.directory), 30),
                           "no node has started")
        finally:
            launcher.terminate()
