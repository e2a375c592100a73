"""Open bugs in the HTTP server and the metrics."""

import contextlib
import http.client
import json
import subprocess
import time
from urllib.parse import urlsplit

import pytest
from expected_failure import assert_promise, mark_known_issue, poll_condition, require_precondition
from ring_cluster import create_users, start_ring

FAILING_ACCEPT_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int accept4(int listener, void* address, void* length, int flags) {
  if (unlink(TRIGGER_PATH) != 0) return syscall(SYS_accept4, listener, address, length, flags);
  errno = ECONNABORTED;
  return -1;
}

int accept(int listener, void* address, void* length) {
  return accept4(listener, address, length, 0);
}
"""


@pytest.fixture
def ring(program, tmp_path):
    with start_ring(program, tmp_path) as started:
        yield started


def open_connection(cluster):
    url = json.loads((cluster.directory / "api.json").read_text())["url"]
    return contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=30))


def request_index(cluster, connection, headers=()):
    """Returns the status of `GET /v1`, or None if the connection fails."""
    token = (cluster.directory / "api.token").read_text().strip()
    with contextlib.suppress(ConnectionError):
        connection.request("GET", "/v1", headers=dict(headers, Authorization=f"Bearer {token}"))
        response = connection.getresponse()
        response.read()
        return response.status


@mark_known_issue("/metrics omits the availability counters unless every terminal host answers")
def test_silent_host_keeps_availability_counters(ring):
    _, client = ring
    name = "skylease_unserved_user_seconds_total"
    assert poll_condition(lambda: read_samples(client, name), 60)
    client.inject_fault("pause", "terminal_host:1", 6)
    time.sleep(4)
    assert_promise(read_samples(client, name), f"{name} is absent")


@mark_known_issue("the quorum alert counts a replica that reaches no other as a voter")
def test_isolated_replica_is_no_spare_voter(ring):
    cluster, client = ring
    cluster.wait_until_healthy()
    client.inject_fault("cut", "controller:0.2", None)
    assert_promise(
        poll_condition(lambda: sum(read_samples(client, "skylease_controller_voting{")) < 3, 10),
        "skylease_controller_voting sums to 3")


@mark_known_issue("apply discards the counts of restarted access nodes")
def test_apply_keeps_summed_counters(ring):
    cluster, client = ring
    name = "skylease_access_node_transport_sent_total"
    time.sleep(10)
    read_samples(client, name)  # The launcher keeps the counts of the last scrape.
    client.inject_fault("kill", "satellite:*", 0.5)
    time.sleep(3)
    before = read_samples(client, name)
    cluster.run_command("apply", "--retire", "satellite:40")
    after = read_samples(client, name)
    assert_promise(after >= before, f"{name} fell from {before} to {after}")


@mark_known_issue("the restore histogram omits an interruption that includes uncovered time")
def test_restore_histogram_counts_outage_after_uncovered_time(ring):
    _, client = ring
    # Only this terminal's minimum is interrupted, because the town's satellites keep running.
    terminal = client.get_terminal(*create_users(client, 1, -100))
    time.sleep(2)
    terminal.request_admission(500_000, timeout_s=60)

    def is_served():
        return terminal.get_state().granted_rate_bps >= 500_000

    def count_slow_restores():
        counts = read_samples(client, "skylease_restore_duration_seconds_bucket")
        require_precondition(counts, "a terminal host did not answer the scrape")
        return counts[-1] - counts[-2]

    require_precondition(poll_condition(is_served, 30), "the minimum is not served")
    time.sleep(2)
    names, nodes = (client.transport.send_request("GET", path)["access_nodes"]
                    for path in ("/v1/network", "/v1/access-nodes"))
    initial_count = count_slow_restores()
    client.inject_fault("pause", [name for name, node in zip(names, nodes)
                                  if abs(node["position"][1] + 100) < 40], 6)
    time.sleep(3)
    require_precondition(not is_served(), "the minimum is served during the pause")
    terminal.set_position(50, 10)
    time.sleep(0.5)
    terminal.set_position(0, -100)
    require_precondition(poll_condition(is_served, 15), "the minimum is not restored")
    assert_promise(poll_condition(lambda: count_slow_restores() > initial_count, 4),
                   "no restore of over 2 s was counted")


@mark_known_issue("one ECONNABORTED from accept() closes the listening socket")
def test_api_survives_transient_accept_error(program, tmp_path, monkeypatch):
    library_path, trigger_path = tmp_path / "failing_accept.so", tmp_path / "trigger"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DTRIGGER_PATH="{trigger_path}"', "-o",
                    library_path, "-xc", "-"], input=FAILING_ACCEPT_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    with start_ring(program, tmp_path) as (cluster, _):
        trigger_path.touch()
        for _ in range(3):
            with open_connection(cluster) as connection:
                status = request_index(cluster, connection)
            time.sleep(0.5)
        assert not trigger_path.exists()
        assert_promise(status == 200, f"{status = }")


@mark_known_issue("the unread body of a GET is parsed as the next request")
def test_unread_body_does_not_corrupt_next_request(ring):
    cluster, _ = ring
    with open_connection(cluster) as connection:
        token = (cluster.directory / "api.token").read_text().strip()
        connection.request("GET", "/v1", "{}", {"Authorization": f"Bearer {token}"})
        connection.getresponse().read()
        status = request_index(cluster, connection)
    assert_promise(status in (200, None), f"{status = }")


@mark_known_issue("an unknown range unit gets status 416")
def test_unknown_range_unit_is_ignored(ring):
    cluster, _ = ring
    with open_connection(cluster) as connection:
        status = request_index(cluster, connection, {"Range": "items=0-3"})
    assert_promise(status == 200, f"{status = }")
