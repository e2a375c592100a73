"""The deadline of a change starts when its HTTP request arrives, and its errors state its fate."""

import http.client
import json
import os
import signal
import time
from urllib.parse import urlsplit

import pytest
from process_cluster import TIMEOUT_S, find_node_processes
from ring_cluster import create_users, start_ring

CHANGE_TIMEOUT_S = 5
BOOKING = {"terms": {"min_rate_bps": 64_000},
           "itinerary": {"lat_deg": 0, "lon_deg": 10, "start_s": 3600, "end_s": 7200}}


@pytest.fixture(scope="module")
def ring(program, tmp_path_factory):
    with start_ring(program, tmp_path_factory.mktemp("ring")) as cluster_and_client:
        yield cluster_and_client


def start_request(cluster, method, path, body=None):
    url = json.loads((cluster.directory / "api.json").read_text())["url"]
    token = (cluster.directory / "api.token").read_text().strip()
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=TIMEOUT_S)
    connection.request(method, path, body and json.dumps(body),
                       {"Authorization": f"Bearer {token}"})
    return connection


def read_error(connection):
    with connection.getresponse() as response:
        return json.load(response).get("error")


@pytest.mark.parametrize("process", ["api-agent", "launcher"])
def test_change_that_waits_in_a_paused_process_expires(ring, process):
    cluster, client = ring
    [user] = create_users(client, 1, 10, min_rate_bps=128_000)
    pids = {"launcher": cluster.get_status()["launcher_pid"],
            **find_node_processes(cluster.directory)}
    [pid] = [pid for name, pid in pids.items() if name.startswith(process)]
    os.kill(pid, signal.SIGSTOP)
    try:
        connection = start_request(cluster, "DELETE", f"/v1/terminals/{user}/admission")
        time.sleep(CHANGE_TIMEOUT_S + 1)
    finally:
        os.kill(pid, signal.SIGCONT)
    error = read_error(connection)
    assert error and error["status"] == 503
    assert client.get_terminal(user).set_demand(1000).admission != "released"


def test_itinerary_with_the_largest_encoding_is_committed(ring):
    _, client = ring
    terminal = client.create_terminal(0, 10)
    signs = [(-1) ** index for index in range(64)]
    terminal.follow_itinerary(
        {"time_s": 3600 + 40_000 * index, "lat_deg": 2 * sign, "lon_deg": 179.9 * sign}
        for index, sign in enumerate(signs))
    assert terminal.get_state().lon_deg == pytest.approx(179.9)


def test_errors_of_all_booking_changes_have_may_take_effect(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        user = client.create_terminal(0, 10).user
        path = f"/v1/bookings/{client.create_booking(user, **BOOKING).id}"
        cluster.run_command("fault", "kill", "registry:*")
        connections = [start_request(cluster, "POST", "/v1/bookings", {"user": user, **BOOKING}),
                       start_request(cluster, "PUT", path, BOOKING),
                       start_request(cluster, "DELETE", path)]
        for error in map(read_error, connections):
            assert error["status"] == 503 and "may_take_effect" in error
