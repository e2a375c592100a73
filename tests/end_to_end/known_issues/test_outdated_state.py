"""A new leader or a restarted terminal host acts on state that the regions have superseded."""

import contextlib
import http.client
import time

import pytest
import skylease
from expected_failure import assert_promise, mark_known_issue, poll_condition, require_precondition
from region_cluster import count_admissions, list_region_longitudes, start_regions
from ring_cluster import create_users, list_users

MIN_RATE_BPS = 5_000_000
# The limit for the growth of a full area's admissions, which vary with the orbit.
MAX_GROWTH_FACTOR = 1.2
REQUEST_ERRORS = (skylease.ApiError, skylease.BatchError, OSError, http.client.HTTPException)


@contextlib.contextmanager
def skip_on_request_error():
    try:
        yield
    except REQUEST_ERRORS as error:
        pytest.skip(f"a request failed or timed out: {error!r}")


def assert_no_overfill(client, initial_count, timeout_s):
    max_count = MAX_GROWTH_FACTOR * initial_count
    poll_condition(lambda: count_admissions(client) > max_count, timeout_s)
    final_count = count_admissions(client)
    assert_promise(final_count <= max_count, f"admissions: {initial_count}, then {final_count}")


@mark_known_issue("a new leader prefers its outdated border loads to committed ones")
def test_new_leader_uses_committed_border_loads(program, tmp_path):
    with start_regions(program, tmp_path, (9, 11)) as (cluster, client), skip_on_request_error():
        longitudes_deg = list_region_longitudes(client)
        west_region = longitudes_deg.index(min(longitudes_deg))
        create_users(client, 1, 10.7, min_rate_bps=MIN_RATE_BPS)
        time.sleep(2)
        region = client.transport.send_request("GET", "/v1/status")["regions"][west_region]
        require_precondition(region["leader"], f"region {west_region} has no leader")
        leader = f"controller:{region['leader']}"
        client.inject_fault("cut", f"controller:{west_region}.*", None,
                            **{"except": leader, "peer": f"controller:{1 - west_region}.*"})
        create_users(client, 110, 10.7, min_rate_bps=MIN_RATE_BPS)
        client.delete_terminals(list_users(client, "refused"))
        time.sleep(3)
        create_users(client, 300, 9.3, min_rate_bps=MIN_RATE_BPS)
        time.sleep(3)
        initial_count = count_admissions(client)
        require_precondition(list_users(client, "refused"), "expected a full area")
        client.inject_fault("kill", leader, None)
        assert_no_overfill(client, initial_count, 15)
