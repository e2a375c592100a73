"""Terminal hosts keep the rows that a forced recovery of the registry has lost."""

import pytest
import skylease
from expected_failure import assert_promise, mark_known_issue
from process_cluster import wait_until
from ring_cluster import start_ring, wait_for_registry


@mark_known_issue("a terminal that `recover --registry` has lost is still listed, with its name")
def test_listed_names_are_unique_after_a_recovery(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        lost = client.create_terminal(0, 12, name="Aurora")
        cluster.run_command("fault", "kill", "registry:*", "disk=empty", "duration_s=0")
        wait_until(lambda: "Changes of customers" in cluster.read_error("recover", "--registry"))
        cluster.run_command("recover", "--registry", "--accept-data-loss")
        wait_for_registry(cluster)
        with pytest.raises(skylease.ApiError, match="404"):
            lost.set_demand(1000)
        client.create_terminal(0, 12, name="Aurora")
        states = [state for state in client.list_terminals() if not state.is_stale]
        assert_promise(len(states) == 1, states)
