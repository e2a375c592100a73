"""`drain` returns only when the cluster can do without the node."""

from lasting_cluster import REPLICAS, Cluster, write_scenario


def test_drain_waits_while_the_quorum_needs_the_replica(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        leader = cluster.get_region()["leader"]
        stopped, remaining = (name for name in REPLICAS if name != leader)
        cluster.run_command("fault", "kill", stopped)
        error = cluster.read_error("drain", remaining, "--timeout-s", 3, expected_status=3)
        assert "would lose its quorum" in error
        assert cluster.get_status()["nodes_draining"] == []
        cluster.run_command("fault", "heal", stopped)
        cluster.run_command("drain", remaining)
        assert cluster.get_region()["voting_count"] == len(REPLICAS)
