"""Which replicas `drain`, `restart` and `recover` rely on."""

import os
import signal

import pytest

from lasting_cluster import REPLICAS, Cluster, write_scenario
from process_cluster import find_node_processes, wait_until


@pytest.fixture
def cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as started:
        started.start_cluster()
        started.wait_until_healthy()
        yield started


def append_to_region_log(cluster):
    cluster.connect_client().create_terminals([{"lat_deg": 0, "lon_deg": 10, "admission": {}}])


def test_drain_of_a_hung_replica_does_not_count_a_drained_one(cluster):
    cluster.run_command("drain", "controller:0.1")
    pid = find_node_processes(cluster.directory)["controller-2"]
    os.kill(pid, signal.SIGSTOP)
    try:
        cluster.read_error("drain", "controller:0.2", "--timeout-s", 5, expected_status=3)
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: cluster.get_status()["nodes_draining"] == ["controller:0.1"])


def test_restart_does_not_count_a_replica_with_a_stalled_disk(cluster):
    cluster.run_command("fault", "slow_disk", "controller:0.2", "sync_ms=60000")
    append_to_region_log(cluster)
    cluster.wait_until_time(cluster.get_status()["time_s"] + 8)
    assert "would lose its quorum" in cluster.read_error("restart", "controller:0.1")


def test_recover_chooses_voters_that_can_write(cluster):
    cluster.run_command("drain", REPLICAS[0])
    cluster.run_command("fault", "full_disk", REPLICAS[0])
    append_to_region_log(cluster)
    wait_until(lambda: "disk writes are failing" in cluster.get_region()["replicas"][0]["status"])
    cluster.run_command("fault", "kill", *REPLICAS[1:], "duration_s=0")
    wait_until(lambda: not cluster.get_region()["leader"]
               and not cluster.get_status()["nodes_down"])
    # The follower needs an election timeout to give up its leader.
    cluster.wait_until_time(cluster.get_status()["time_s"] + 5)
    cluster.run_command("recover", "--region", 0, "--accept-data-loss")
    assert cluster.get_region()["leader"] in REPLICAS[1:]


def test_drain_does_not_count_a_replica_between_two_slow_writes(cluster):
    cluster.run_command("fault", "slow_disk", "controller:0.1", "sync_ms=8000")
    for _ in range(2):
        append_to_region_log(cluster)
        cluster.wait_until_time(cluster.get_status()["time_s"] + 3)
    cluster.read_error("drain", "controller:0.2", "--timeout-s", 5, expected_status=3)


# Without downtime, the stalled replica can have entries in memory that the third lacks.
@pytest.mark.parametrize("downtime_s", [0, 2])
def test_recover_prefers_an_equal_log_to_one_on_a_stalled_disk(cluster, downtime_s):
    cluster.run_command("fault", "slow_disk", REPLICAS[1], "sync_ms=60000")
    cluster.run_command("fault", "kill", *REPLICAS[1:], "disk=empty", f"duration_s={downtime_s}")
    cluster.wait_until_time(cluster.get_status()["time_s"] + downtime_s + 6)
    cluster.run_command("recover", "--region", 0, "--accept-data-loss", "--timeout-s", 30)
