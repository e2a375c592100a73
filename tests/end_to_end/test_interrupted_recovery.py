"""A `recover` whose region gets its leader only after the command has ended."""

import resource

import pytest

from lasting_cluster import REPLICAS, Cluster, write_scenario
from process_cluster import find_node_processes, wait_until

RECOVER = ("recover", "--region", 0, "--accept-data-loss")


@pytest.fixture
def cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as started:
        started.start_cluster()
        started.wait_until_healthy()
        started.run_command("fault", "kill", *REPLICAS, "duration_s=0", "disk=empty")
        wait_until(lambda: "restored" in (started.get_region()["waiting_for"] or "")
                   and not started.get_status()["nodes_down"])
        yield started


def test_terminals_request_again_after_recover_has_timed_out(cluster):
    cluster.run_command("fault", "cut", *REPLICAS)
    assert "timeout" in cluster.read_error(*RECOVER, "--timeout-s", 0, expected_status=3)
    cluster.run_command("fault", "heal", *REPLICAS)
    wait_until(lambda: "rerequest" in (cluster.directory / "logs/launcher.log").read_text())
    cluster.wait_until_healthy()


def test_recover_names_a_voter_whose_disk_proves_full(cluster):
    resource.prlimit(find_node_processes(cluster.directory)["controller-0"], resource.RLIMIT_FSIZE,
                     (0, resource.RLIM_INFINITY))
    assert "controller:0.0 cannot write" in cluster.read_error(*RECOVER, expected_status=3)
    assert cluster.run_command(*RECOVER)["leader"] != "controller:0.0"
