"""Requests and releases depend neither on a pause of the client nor on a host's disk."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import skylease
from hung_disks import block_writes
from process_cluster import wait_until
from ring_cluster import create_users, start_ring, sum_report_counters

CUSTOMER_HOST = "terminal-host-2"
CHANGE_COUNT = 700
CHANGE_INTERVAL_S = 0.01
UNAVAILABLE_RATE_BPS = 3_000_000_000


def test_frequent_changes_of_terms_get_an_answer(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client), ThreadPoolExecutor(30) as executor:
        user = client.create_terminal(0, 10).user
        states = set()

        def request_rate(min_rate_bps):
            with contextlib.suppress(skylease.ApiError):
                states.update(state.admission for state in client.update_terminals(
                    [{"user": user, "admission": {"min_rate_bps": min_rate_bps}}]))
                states.add(client.get_terminal(user).get_state().admission)

        for index in range(CHANGE_COUNT):
            executor.submit(request_rate, UNAVAILABLE_RATE_BPS + 1000 * index)
            time.sleep(CHANGE_INTERVAL_S)
        observed_states = set(states)
        assert "refused" in observed_states, observed_states


def test_unsaved_release_leaks_no_lease(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        [user] = create_users(client, 1, 10)
        terminal = client.get_terminal(user)
        terminal.set_demand(200_000)
        wait_until(lambda: terminal.get_state().links)
        with block_writes(cluster.directory / "data" / CUSTOMER_HOST / "terminals.log"):
            with contextlib.suppress(skylease.ApiError):
                terminal.release_admission()
            cluster.wait_until_time(cluster.get_status()["time_s"] + 6)
        violations = sum_report_counters(cluster, "violations")
        assert violations["leaked_lease"] == 0, violations
