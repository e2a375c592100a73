"""Operator commands while a scenario's move is not due yet."""

from lasting_cluster import REPLICAS, Cluster, write_scenario

SCHEDULED_MOVE = '[[changes]]\nat_s = 3000\naction = "move"\nreplica = "controller:0.1"\n'


def test_restart_does_not_wait_for_the_vote_of_a_scheduled_replica(program, tmp_path):
    scenario = write_scenario(tmp_path, suffix=SCHEDULED_MOVE)
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        result = cluster.run_program("restart", "--state", cluster.directory, "controller:*")
        for name in [*REPLICAS, "controller:0.3"]:
            assert f"restarting {name}" in result.stderr
        cluster.wait_until_healthy()
