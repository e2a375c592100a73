"""Every request is owed an answer within 5 s, also without a quorum."""

from lasting_cluster import REPLICAS, Cluster, write_scenario


def test_client_calls_return_the_timeout_of_a_change(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        terminal = client.create_terminal(0, 10)
        assert terminal.request_admission().admission == "admitted"
        for replica in REPLICAS[1:]:
            cluster.run_command("fault", "kill", replica)
        state = terminal.request_admission(200_000)
        assert (state.change_pending, state.change_refusal) == (True, "commit_timeout")
        client.wait_for_answers()
