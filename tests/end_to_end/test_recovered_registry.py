"""The registry imports the rows that a forced recovery has lost from the terminal hosts."""

import pytest
import skylease
from process_cluster import wait_until
from ring_cluster import start_ring, wait_for_registry


def test_lost_terminal_can_be_changed_and_keeps_its_name(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        lost = client.create_terminal(0, 12, name="Aurora")
        cluster.run_command("fault", "kill", "registry:*", "disk=empty", "duration_s=0")
        wait_until(lambda: "Changes of customers" in cluster.read_error("recover", "--registry"))
        cluster.run_command("recover", "--registry", "--accept-data-loss")
        wait_for_registry(cluster)
        lost.set_demand(1000)
        with pytest.raises(skylease.ApiError, match="409.*already has this name"):
            client.create_terminal(0, 12, name="Aurora")
        states = [state for state in client.list_terminals() if not state.is_stale]
        assert [(state.user, state.name) for state in states] == [(lost.user, "Aurora")]
