"""Capacity follows a customer's committed position, also where nothing covers it."""

from process_cluster import TIMEOUT_S, wait_until
from ring_cluster import create_users, move_users, start_ring

TERMS = {"min_rate_bps": 40_000_000}


def test_minimums_that_leave_all_coverage_free_their_capacity_and_resume(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        users = create_users(client, 30, 100, **TERMS)
        assert 2 < len(users) < 30
        client.delete_terminals(
            state.user for state in client.list_terminals(admission="refused"))
        move_users(client, users, 70, 100)
        wait_until(lambda: client.quote_position(TERMS, 0, 100).max_count > len(users) / 2)
        move_users(client, users[:1], 0, 100)
        client.get_terminal(users[0]).wait_until(
            lambda state: state.admission == "admitted" and bool(state.links), TIMEOUT_S)
