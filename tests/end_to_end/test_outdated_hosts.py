"""A customer host restarts from its current logs, or from older ones."""

import os
import signal

import pytest
import skylease
from process_cluster import find_node_processes, wait_until
from region_cluster import start_regions
from ring_cluster import create_users, export_user_rows, run_for, start_ring

CUSTOMER_HOSTS = ["terminal-host-1", "terminal-host-2"]
RING_CUSTOMER_HOST = "terminal-host-2"
EPOCHS_PER_SECOND = 10


@pytest.fixture
def cluster(program, tmp_path):
    with start_regions(program, tmp_path, (10, 70, 130)) as (cluster, _):
        yield cluster


def read_logs(cluster, host):
    """A host saves its cache in the background."""
    pattern = f"*/{host}/terminals.log*"
    wait_until(lambda: len(list(cluster.directory.glob(pattern))) == 2)
    return {path: path.read_bytes() for path in cluster.directory.glob(pattern)}


def restart_from_logs(cluster, host, logs):
    pid = find_node_processes(cluster.directory)[host]
    # SIGSTOP keeps the host from rewriting its logs.
    os.kill(pid, signal.SIGSTOP)
    for path, contents in logs.items():
        path.unlink()
        path.write_bytes(contents)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: find_node_processes(cluster.directory).get(host) not in (None, pid))


def call_when_available(call):
    """Repeats `call` after each status 503, and returns its result."""
    def try_call():
        try:
            results.append(call())
        except skylease.ApiError as error:
            assert error.status == 503
        return results

    results = []
    wait_until(try_call)
    return results[0]


def list_names(client):
    return call_when_available(
        lambda: {state.user: state.name for state in client.list_terminals()})


def test_outdated_host_shows_no_old_state_and_its_names_stay_unique(cluster):
    client = cluster.connect_client()
    first_user, second_user = [client.create_terminal(0, 10).user for _ in range(2)]
    old_logs = read_logs(cluster, CUSTOMER_HOSTS[1])
    client.get_terminal(second_user).set_name("ferry")
    client.get_terminal(second_user).request_admission()
    cluster.run_command("fault", "pause", "controller:2.*")
    restart_from_logs(cluster, CUSTOMER_HOSTS[1], old_logs)
    assert client.get_terminal(second_user).get_state().name == "ferry"
    assert list_names(client) == {first_user: None, second_user: "ferry"}
    with pytest.raises(skylease.ApiError, match="409"):
        client.get_terminal(first_user).set_name("ferry")


def test_outdated_host_marks_its_state_while_the_registry_is_silent(cluster):
    client = cluster.connect_client()
    user = client.create_terminal(0, 10).user
    cluster.run_command("down")
    old_logs = read_logs(cluster, CUSTOMER_HOSTS[0])
    cluster.start_cluster()
    client = cluster.connect_client()
    client.delete_terminal(user)
    cluster.run_command("fault", "pause", "registry:*")
    restart_from_logs(cluster, CUSTOMER_HOSTS[0], old_logs)
    page = call_when_available(lambda: client.transport.send_request("GET", "/v1/terminals"))
    assert page["is_stale"] and [state["is_stale"] for state in page["terminals"]] == [True]
    cluster.run_command("fault", "heal", "*")
    wait_until(lambda: not list_names(client))


def test_current_host_needs_no_leader_after_a_crash(cluster):
    client = cluster.connect_client()
    terminal = client.create_terminal(0, 10, name="ferry")
    for replica in ("controller:*.1", "controller:*.2"):
        cluster.run_command("fault", "kill", replica)
    client.update_terminals([{"user": terminal.user, "admission": {}}])
    restart_from_logs(cluster, CUSTOMER_HOSTS[0], {})
    assert list_names(client) == {terminal.user: "ferry"}
    wait_until(lambda: call_when_available(terminal.get_state).admission == "refused")
    assert call_when_available(terminal.get_state).reason == "commit_timeout"


def test_outdated_minimum_holds_nothing_at_its_old_position(program, run_skylease, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        [user] = create_users(client, 1, 10, min_rate_bps=128_000)
        run_for(cluster, 2)  # Lets the host save the admission.
        logs = read_logs(cluster, RING_CUSTOMER_HOST)
        client.get_terminal(user).set_position(70, 10)  # Nothing covers this position.
        run_for(cluster, 3)
        cluster.run_command("fault", "pause", "controller:*")
        pid = find_node_processes(cluster.directory)[RING_CUSTOMER_HOST]
        os.kill(pid, signal.SIGSTOP)
        for path, contents in logs.items():
            path.write_bytes(contents)
        restart_epoch = EPOCHS_PER_SECOND * cluster.get_status()["time_s"]
        os.kill(pid, signal.SIGKILL)
        run_for(cluster, 6)
        cluster.run_command("fault", "heal", "*")
        run_for(cluster, 8)
        grants = [row for row in export_user_rows(run_skylease, cluster, "grants", user)
                  if int(row["start_epoch"]) > restart_epoch]
        assert not grants, grants[:1]
