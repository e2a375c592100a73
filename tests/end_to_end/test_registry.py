"""The registry under the operating commands, and the API while a part of the cluster is down."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import shutil
import signal
import time
from urllib.parse import urlsplit

import pytest
import skylease

from lasting_cluster import USER_COUNT, make_joining_host, start_hosts
from process_cluster import TIMEOUT_S, find_node_processes, wait_until
from ring_cluster import create_users, list_users, start_ring, wait_for_registry

POSITION = {"lat_deg": 0, "lon_deg": 10}


@pytest.fixture
def cluster(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, _):
        wait_for_registry(cluster)
        yield cluster


def start_request(cluster, method, path, body, key=None):
    endpoint = json.loads((cluster.directory / "api.json").read_text())
    headers = {"Authorization": "Bearer " + (cluster.directory / "api.token").read_text().strip()}
    if key is not None:
        headers["Idempotency-Key"] = key
    connection = http.client.HTTPConnection(urlsplit(endpoint["url"]).netloc, timeout=TIMEOUT_S)
    connection.request(method, path, json.dumps(body), headers)
    return connection


def read_response(connection):
    with contextlib.closing(connection):
        response = connection.getresponse()
        return response.status, json.load(response)


def send_request(*arguments):
    return read_response(start_request(*arguments))


def list_names(cluster):
    return [state.name for state in cluster.connect_client().list_terminals()]


def test_request_with_a_key_takes_effect_once_also_after_a_restart(cluster):
    def create_terminals(key, count=3):
        status, body = send_request(cluster, "POST", "/v1/batch/create",
                                    {"terminals": [POSITION] * count}, key)
        assert status == 200
        return [result["user"] for result in body["results"]]

    users = create_terminals("first")
    assert len(set(users)) == 3
    path = f"/v1/terminals/{users[0]}"
    for fleet, key in (("old", "change"), ("new", None), ("old", "change")):
        _, state = send_request(cluster, "PATCH", path, {"fleet": fleet}, key)
    assert state["fleet"] == "new"
    cluster.crash_launcher()
    wait_for_registry(cluster)
    assert create_terminals("first") == users
    assert len({*users, *create_terminals("second"), *create_terminals("first", 2)}) == 8
    for key in ("", "k" * 256):
        assert send_request(cluster, "POST", "/v1/terminals", POSITION, key)[0] == 400
    assert cluster.get_status()["registry"]["customers"] == 8


def test_without_the_registry_service_continues_and_reads_are_stale(cluster):
    client = cluster.connect_client()
    [user] = create_users(client, 1, 10, min_rate_bps=128_000)
    terminal = client.get_terminal(user)
    cluster.run_command("fault", "kill", "registry:*")
    cluster.crash_node("terminal-host-2", nodes_down=[f"registry:{index}" for index in range(3)])
    state = terminal.wait_until(lambda state: state.granted_rate_bps >= 128_000, TIMEOUT_S)
    assert state.is_stale and state.admission == "admitted"
    assert client.transport.send_request("GET", "/v1/terminals")["is_stale"]
    wait_until(lambda: cluster.get_status()["serving"])
    assert cluster.get_status()["registry"]["waiting_for"] == "no replica is running"

    # No request holds a thread, so all end together.
    connections = [start_request(cluster, "POST", "/v1/terminals", POSITION) for _ in range(900)]
    assert terminal.get_state().is_stale
    for status, body in map(read_response, connections):
        assert status == 503 and "registry" in body["error"]["message"]
        assert body["error"]["may_take_effect"] is False
    cluster.run_command("fault", "heal", "*")
    wait_for_registry(cluster)
    assert not terminal.set_fleet("ships").is_stale
    assert cluster.get_status()["registry"]["customers"] == 1


def test_change_with_an_unknown_outcome_says_so_and_is_repeated_safely(cluster):
    cluster.run_command("fault", "slow_disk", "registry:*", "sync_ms=8000", "duration_s=3")
    status, body = send_request(cluster, "POST", "/v1/terminals", POSITION, "key")
    assert (status, body["error"]["may_take_effect"]) == (503, True)
    wait_until(lambda: send_request(cluster, "POST", "/v1/terminals", POSITION, "key")[0] == 201)
    assert len(list_names(cluster)) == 1


def test_reads_of_a_silent_host_come_from_the_registry(cluster):
    client = cluster.connect_client()
    users = create_users(client, 4, 10)
    events = client.stream_events(timeout_s=TIMEOUT_S)
    assert {next(events).user for _ in users} == set(users)
    pid = find_node_processes(cluster.directory)["terminal-host-2"]
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: client.get_terminal(users[0]).get_state().is_host_silent)
    assert list_users(client, "admitted") == set(users)
    client.get_terminal(users[0]).set_name("renamed")
    assert client.find_terminal("renamed").user == users[0]
    assert next(state for state in events if state.name == "renamed").is_host_silent
    client.delete_terminal(users[1])
    assert next(state for state in events if state.admission == "deleted").user == users[1]
    os.kill(pid, signal.SIGCONT)
    next(state for state in events if state.name == "renamed" and not state.is_host_silent)
    cluster.wait_until_healthy(USER_COUNT + 3)


def test_drain_restart_and_replace_fail_no_change(cluster):
    client = cluster.connect_client()
    leader = cluster.get_status()["registry"]["leader"]
    cluster.run_command("drain", leader)
    assert cluster.get_status()["registry"]["leader"] != leader
    cluster.run_command("drain", leader, "--undo")
    names = []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for command in ("restart", "replace"):
            operation = executor.submit(cluster.run_command, command, "registry:*")
            while not operation.done():
                names.append(f"ship-{len(names)}")
                client.create_terminal(0, 10, name=names[-1])
            assert len(next(iter(operation.result().values()))) == 3
    assert cluster.run_command("restart", "api_agent:0") == {"restarted": ["api_agent:0"]}
    assert sorted(list_names(cluster)) == sorted(names)
    cluster.run_command("fault", "kill", "registry:0")
    assert "the registry would lose its quorum" in cluster.read_error("restart", "registry:1")


def test_recover_continues_from_the_last_log(cluster):
    users = create_users(cluster.connect_client(), 2, 10)
    assert "needs no recovery" in cluster.read_error("recover", "--registry")
    old_term = cluster.get_status()["registry"]["term"]
    cluster.run_command("fault", "kill", "registry:0", "registry:1", "disk=empty", "duration_s=0")
    wait_until(lambda: "Changes of customers" in cluster.read_error("recover", "--registry"))
    result = cluster.run_command("recover", "--registry", "--accept-data-loss")
    assert result["leader"] == "registry:2" and result["term"] > old_term
    assert cluster.connect_client().create_terminal(0, 10).user not in users
    cluster.wait_until_healthy(USER_COUNT + 2)


def test_restore_raises_the_term_and_keeps_the_customers(cluster, tmp_path):
    cluster.connect_client().create_terminal(0, 10, name="saved").request_admission()
    cluster.run_command("backup", "--output", tmp_path / "backup")
    cluster.run_command("restart", "registry:*")
    old_term = cluster.get_status()["registry"]["term"]
    cluster.run_command("down")
    shutil.rmtree(cluster.directory)
    cluster.run_command("restore", tmp_path / "backup")
    cluster.start_cluster()
    assert wait_for_registry(cluster)["term"] > old_term
    assert list_names(cluster) == ["saved"]
    cluster.wait_until_healthy(USER_COUNT + 1)


def test_every_machine_serves_all_customers_and_the_client_fails_over(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    wait_for_registry(hosts["a"])
    client = skylease.Client.from_directory(*(hosts[name].directory for name in "abc"))
    terminal = client.create_terminal(0, 10, name="ship")
    assert terminal.request_admission(128_000, timeout_s=TIMEOUT_S).admission == "admitted"
    for name, host in hosts.items():
        terminal.set_fleet(name)
        assert host.connect_client().find_terminal("ship").get_state().fleet == name
        with pytest.raises(skylease.ApiError, match="409.*already has this name"):
            host.connect_client().create_terminal(0, 10, name="ship")
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        creations = [executor.submit(client.create_terminal, 0, 10) for _ in range(200)]
        creations[20].result()
        hosts["a"].kill_launcher()
    users = {terminal.user, *(creation.result().user for creation in creations)}
    assert len(users) == 201 and {state.user for state in client.list_terminals()} == users


def test_replicas_follow_region_0_to_a_joining_machine(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    wait_for_registry(edge)
    edge.connect_client().create_terminal(0, 10, name="before")
    with make_joining_host(hosts["a"]) as added:
        added.start_cluster()
        edge.run_command("retire-host", "a")
        assert (added.directory / "data/registry-3/raft.log").exists()
        hosts["a"].run_command("down")
        replicas = wait_for_registry(edge)["replicas"]
        assert len(replicas) == 3 and replicas[-1]["name"] == "registry:3"
        assert "api_agent:1" not in edge.get_status()["nodes_down"]
        hosts["b"].run_command("down")
        wait_until(lambda: edge.get_status()["registry"]["leader"])
        added.connect_client().create_terminal(0, 10, name="after")
        assert sorted(list_names(added)) == ["after", "before"]


def test_old_replica_runs_until_its_successor_is_a_member(cluster):
    blocking_path = cluster.directory / "data/registry-3"
    blocking_path.touch()  # The successor cannot start.
    error = cluster.read_error("move", "0.0", "--timeout-s", 8, expected_status=3)
    assert "registry:0 is still a member" in error
    assert cluster.get_status()["registry"]["replicas"][0]["status"] != "down"
    blocking_path.unlink()
    wait_until(lambda: [replica["name"] for replica in wait_for_registry(cluster)["replicas"]]
               == ["registry:1", "registry:2", "registry:3"])


def test_pages_have_each_terminal_once_despite_gaps_and_filters(cluster):
    client = cluster.connect_client()
    created = client.create_terminals(
        {**POSITION, "fleet": "minority" if index % 7 == 0 else "majority"}
        for index in range(5000))
    deleted_users = {state.user for state in created[3::5] + created[1000:1900]}
    client.delete_terminals(deleted_users)
    for fleet in None, "minority", "majority":
        assert [state.user for state in client.list_terminals(fleet)] == sorted(
            state.user for state in created
            if state.user not in deleted_users and fleet in (None, state.fleet))
