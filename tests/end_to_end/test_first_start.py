"""A first `up` that is killed at any step can be repeated."""

import os
import subprocess
import time

import pytest

from lasting_cluster import Cluster, start_hosts, write_scenario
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


def test_first_up_can_be_repeated_after_the_start_time(make_hosts):
    start_time_s = time.time() + 10
    hosts = make_hosts(start_time_s)
    last_names = {"a": "scenario.bin", "b": "cluster", "c": "data/controller-2/raft.log"}
    for name, last_name in last_names.items():
        host = hosts[name]
        with subprocess.Popen([host.program, "up", *map(str, host.up_arguments), "--foreground",
                               "--state", host.directory]) as launcher:
            wait_until(lambda: (host.directory / last_name).exists() or time.time() > start_time_s)
            launcher.kill()
    wait_until(lambda: time.time() > start_time_s)
    start_hosts(hosts)
    assert not [path for host in hosts.values() for path in host.directory.glob("first-start-*")]
