"""The HTTP server and the metrics under faults and unusual requests."""

import contextlib
import http.client
import json
import os
import pty
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
import skylease
from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import TIMEOUT_S, find_node_processes, wait_until
from ring_cluster import create_users, read_samples, start_ring

MAX_BODY_BYTES = 1 << 20
USER_SECONDS = "skylease_min_rate_user_seconds_total"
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


def send_request(cluster, connection, method="GET", path="/v1", body=None, headers=()):
    """Returns the status. An iterator as `body` is sent in chunks."""
    token = (cluster.directory / "api.token").read_text().strip()
    connection.request(method, path, body, dict(headers, Authorization=f"Bearer {token}"))
    response = connection.getresponse()
    response.read()
    return response.status


@contextlib.contextmanager
def stop_process(cluster, name):
    pid = find_node_processes(cluster.directory)[name]
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def test_silent_host_keeps_availability_counters(ring):
    cluster, client = ring
    wait_until(lambda: read_samples(client, USER_SECONDS) > [0])
    with stop_process(cluster, "terminal-host-1"):
        time.sleep(4)
        [user_seconds] = read_samples(client, USER_SECONDS)
        wait_until(lambda: read_samples(client, USER_SECONDS) > [user_seconds])
        second = client.transport.send_request("GET", "/v1/timeline")["seconds"][-1]
        assert not second["complete"]


def test_host_restart_lowers_no_service_counter(ring):
    cluster, client = ring
    wait_until(lambda: read_samples(client, USER_SECONDS) > [1200])
    values = read_samples(client, USER_SECONDS)
    cluster.crash_node("terminal-host-1")
    for _ in range(10):
        time.sleep(0.5)
        values += read_samples(client, USER_SECONDS)
    assert values == sorted(values) and len(values) == 11


def test_status_shows_a_release_during_its_wait_for_a_silent_node(ring):
    def is_release_shown():
        terminal = client.get_terminal(*create_users(client, 1, 10))
        time.sleep(1)  # The cached status expires.
        request = executor.submit(client.get_status)
        time.sleep(0.3)
        release_s = terminal.release_admission().time_s
        status = request.result()
        return status.time_s > release_s + 0.5 and status.admitted_users == USER_COUNT

    cluster, client = ring
    cluster.wait_until_healthy()
    with stop_process(cluster, "gateway-2"), ThreadPoolExecutor() as executor:
        wait_until(is_release_shown)


def test_isolated_replica_is_no_spare_voter(ring):
    def has_spare_voter():
        return any(read_samples(client, "skylease_controller_has_spare_voter{"))

    _, client = ring
    wait_until(has_spare_voter)
    client.inject_fault("cut", "controller:0.2", None)
    time.sleep(2)
    wait_until(lambda: any(read_samples(client, "skylease_controller_leader{"))
               and not has_spare_voter())


def test_region_without_gateway_contact_is_reported(ring):
    def count_isolated_replicas():
        return sum(read_samples(client, "skylease_controller_gateways_unreachable{"))

    cluster, client = ring
    wait_until(lambda: count_isolated_replicas() == 0)
    client.inject_fault("cut", "controller:0.*", None, peer="gateway:*")
    wait_until(lambda: count_isolated_replicas() == 3)
    reason = "the leader of region 0 reaches no gateway"
    wait_until(lambda: cluster.get_status()["reason"] == reason)
    cluster.run_command("fault", "heal", "controller:0.*")
    wait_until(lambda: cluster.get_status()["serving"])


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
    assert after >= before


def test_restore_histogram_counts_outage_after_uncovered_time(ring):
    cluster, client = ring
    # Only this terminal's minimum is interrupted, because the town's satellites keep running.
    terminal = client.get_terminal(*create_users(client, 1, -100))
    time.sleep(2)
    terminal.request_admission(500_000, timeout_s=TIMEOUT_S)

    def is_served():
        return terminal.get_state().granted_rate_bps >= 500_000

    def count_slow_restores():
        counts = read_samples(client, "skylease_restore_duration_seconds_bucket")
        return counts[-1] - counts[-2]

    wait_until(is_served)
    time.sleep(2)
    names, nodes = (client.transport.send_request("GET", path)["access_nodes"]
                    for path in ("/v1/network", "/v1/access-nodes"))
    initial_count = count_slow_restores()
    client.inject_fault("pause", [name for name, node in zip(names, nodes)
                                  if abs(node["position"][1] + 100) < 40], None)
    wait_until(lambda: not is_served())
    time.sleep(3)
    terminal.set_position(50, 10)
    time.sleep(0.5)
    terminal.set_position(0, -100)
    cluster.run_command("fault", "heal", "satellite:*")
    wait_until(is_served)
    wait_until(lambda: count_slow_restores() > initial_count)


def test_api_survives_transient_accept_error(program, tmp_path, monkeypatch):
    library_path, trigger_path = tmp_path / "failing_accept.so", tmp_path / "trigger"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DTRIGGER_PATH="{trigger_path}"', "-o",
                    library_path, "-xc", "-"], input=FAILING_ACCEPT_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    with start_ring(program, tmp_path) as (cluster, _):
        trigger_path.touch()
        for _ in range(3):
            with open_connection(cluster) as connection:
                assert send_request(cluster, connection) == 200
        assert not trigger_path.exists()


def test_unread_body_does_not_corrupt_next_request(ring):
    cluster, _ = ring
    with open_connection(cluster) as connection:
        assert send_request(cluster, connection, body="{}") == 200
        assert send_request(cluster, connection) == 200
        assert send_request(cluster, connection, "DELETE", body=iter([b"{}"])) == 405
        assert send_request(cluster, connection) == 200


def test_unknown_range_unit_is_ignored(ring):
    cluster, _ = ring
    with open_connection(cluster) as connection:
        assert send_request(cluster, connection, headers={"range": "items=0-3"}) == 200


def test_limit_of_a_chunked_body_excludes_its_framing(ring):
    cluster, _ = ring
    for size, status in (MAX_BODY_BYTES, 201), (MAX_BODY_BYTES + 1, 413), (8 << 20, 413):
        body = b'{"lat_deg": 0, "lon_deg": 10}'.ljust(size)
        chunks = (body[start:start + 1000] for start in range(0, size, 1000))
        with open_connection(cluster) as connection:
            assert send_request(cluster, connection, "POST", "/v1/terminals", chunks) == status


def test_longitude_above_180_is_refused(ring):
    _, client = ring
    terminal = client.create_terminal(0, 180)
    with pytest.raises(skylease.ApiError, match="400.*lon_deg"):
        terminal.set_position(0, 181)


def test_up_prints_the_token_only_on_a_terminal(program, tmp_path):
    with Cluster(program, tmp_path / "state") as cluster:
        reader, writer = pty.openpty()
        with open(reader, "rb", buffering=0) as output, open(writer, "wb") as terminal:
            subprocess.run([program, "up", write_scenario(tmp_path), "--state", cluster.directory],
                           stderr=terminal, check=True, timeout=TIMEOUT_S)
            line = next(line for line in output if b"dashboard: " in line).decode()
        token = (cluster.directory / "api.token").read_text().strip()
        assert f"/#token={token} " in line
        assert token not in (cluster.directory / "logs/launcher.log").read_text()
        cluster.run_command("down")
        text = cluster.run_program("up", "--state", cluster.directory).stderr
        assert "dashboard: " in text and "#token" not in text
