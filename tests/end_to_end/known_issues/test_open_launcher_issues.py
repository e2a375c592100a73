"""Starts and updates that meet a full disk."""

import resource
import subprocess
import time

import pytest

from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import SATELLITE_COUNT, Cluster, start_hosts, write_ring, write_scenario
from process_cluster import find_node_processes, wait_until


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


@mark_known_issue("on several machines, an apply that fails past its epoch is not postponed")
def test_late_apply_on_one_host_lets_replacements_serve_first(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    blocking_path = edge.directory / "cluster/config.bin.new"
    blocking_path.mkdir()
    epoch = edge.get_status()["epoch"] + 400
    path = write_ring(tmp_path / "launch.csv", satellite_count=SATELLITE_COUNT + 1)
    for host in hosts.values():
        host.run_program("apply", "--state", host.directory, "--epoch", epoch, "--retire",
                         "satellite:40", "--add-satellites", "--elements", path,
                         expected_statuses=(3 if host is edge else 0,))
    edge.wait_until_time(epoch / 10 + 11)
    blocking_path.rmdir()
    wait_until(lambda: f"access-node-{SATELLITE_COUNT + 1}" in find_node_processes(edge.directory))
    assert_promise("access-node-39" in find_node_processes(edge.directory),
                   "satellite:40 stopped before its replacement started")
