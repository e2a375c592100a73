"""A first `up` that is killed at any step can be repeated."""

import os
import subprocess

import pytest

from lasting_cluster import Cluster, write_scenario
from process_cluster import find_node_processes, wait_until


@pytest.mark.parametrize("last_name", ["scenario.bin", "cluster", "data/controller-1/raft.log",
                                       "cluster/state.bin"])
def test_up_serves_after_a_crash_during_the_first_up(program, tmp_path, last_name):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        with subprocess.Popen([program, "up", *cluster.up_arguments, "--foreground", "--state",
                               cluster.directory]) as launcher:
            while launcher.poll() is None and not (cluster.directory / last_name).exists():
                os.sched_yield()
            launcher.kill()
        wait_until(lambda: not find_node_processes(cluster.directory))
        cluster.start_cluster()
        cluster.wait_until_healthy()


def test_repeated_up_keeps_the_files_of_another_program(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        path = cluster.directory / "logs/other.log"
        path.parent.mkdir(parents=True)
        path.write_text("text")
        for _ in range(2):
            assert "contains 'logs'" in cluster.read_error("up", *cluster.up_arguments)
        assert path.read_text() == "text"
