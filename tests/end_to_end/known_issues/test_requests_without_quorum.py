"""Every request is owed an answer within 5 s, also without a quorum."""

import pytest
from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import REPLICAS, USER_COUNT, Cluster, write_scenario


@mark_known_issue("without a quorum, a change or a request after a release shows no commit_timeout")
@pytest.mark.parametrize("releases_first", [False, True])
def test_later_request_gets_commit_timeout(program, tmp_path, releases_first):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        (created,) = client.create_terminals([{"lat_deg": 0, "lon_deg": 10, "admission": {}}])
        cluster.wait_until_healthy(USER_COUNT + 1)
        terminal = client.get_terminal(created.user)
        for replica in REPLICAS[1:]:
            cluster.run_command("fault", "kill", replica)
        if releases_first:
            terminal.release_admission()
        client.update_terminals([{"user": terminal.user, "admission": {"min_rate_bps": 200_000}}])

        def has_timed_out():
            state = terminal.get_state()
            return "commit_timeout" in (state.reason, state.change_refusal)

        assert_promise(poll_condition(has_timed_out, 6), "no commit_timeout after 6 s")
