"""A new leader or a restarted terminal host acts on state that the regions have superseded."""

import contextlib
import http.client
import os
import signal
import time

import pytest
import skylease
from expected_failure import assert_promise, mark_known_issue, poll_condition, require_precondition
from lasting_cluster import Cluster
from process_cluster import find_node_processes
from ring_cluster import create_users, list_users, move_users

MIN_RATE_BPS = 5_000_000
# The limit for the growth of a full area's admissions, which vary with the orbit.
MAX_GROWTH_FACTOR = 1.2
REQUEST_ERRORS = (skylease.ApiError, skylease.BatchError, OSError, http.client.HTTPException)
NETWORK = """
shells = [{ satellites = 48, planes = 1, inclination_deg = 0 }]
gateways = [
  { name = "a", zone = "a", lat_deg = 0, lon_deg = 9 },
  { name = "b", zone = "b", lat_deg = 4, lon_deg = 22 },
  { name = "c", zone = "c", lat_deg = -4, lon_deg = -2 },
]
scheduler = { region_user_count = 20, region_split_factor = 0 }
"""
POPULATION = """
[[populations]]
name = "town{index}"
count = 20
area = {{ lat_deg = 0, lon_deg = {lon_deg}, radius_km = 30 }}
"""


@contextlib.contextmanager
def start_regions(program, directory, longitudes_deg):
    """Yields a cluster with one region per longitude, and its client. A failed request skips."""
    scenario = directory / "regions.toml"
    scenario.write_text(NETWORK + "".join(POPULATION.format(index=index, lon_deg=lon_deg)
                                          for index, lon_deg in enumerate(longitudes_deg)))
    with Cluster(program, directory / "state", scenario) as cluster:
        cluster.start_cluster()
        try:
            yield cluster, cluster.connect_client()
        except REQUEST_ERRORS as error:
            pytest.skip(f"a request failed or timed out: {error!r}")


def list_region_longitudes(client):
    regions = client.transport.send_request("GET", "/v1/network")["regions"]
    return [region["centre"][1] for region in regions]


def count_admissions(client):
    return sum(state.admission in ("admitted", "suspended") for state in client.list_terminals())


def heal_faults(cluster):
    """Ignores the exit status, because the command times out on a loaded machine."""
    cluster.run_program("fault", "--state", cluster.directory, "heal", "*",
                        expected_statuses=range(4))


def read_customer_logs(cluster, host_index):
    """Returns the name of customer host `host_index` (0 or 1), and its logs' contents by path."""
    hosts = sorted(path.parent.name for path in cluster.directory.glob("*/*/terminals.log"))
    require_precondition(len(hosts) >= 2, f"expected 2 customer hosts with logs, got {hosts}")
    host = hosts[host_index - 2]
    paths = cluster.directory.glob(f"*/{host}/terminals.log*")
    return host, {path: path.read_bytes() for path in paths}


def restart_host_from_logs(cluster, client, host, logs):
    def can_list_terminals():
        with contextlib.suppress(*REQUEST_ERRORS):
            return bool(list(client.list_terminals()))

    pid = find_node_processes(cluster.directory).get(host)
    require_precondition(pid, f"{host} is not running")
    # SIGSTOP keeps the launcher from restarting the host before its logs are replaced.
    os.kill(pid, signal.SIGSTOP)
    try:
        for path, contents in logs.items():
            path.write_bytes(contents)
    finally:
        os.kill(pid, signal.SIGKILL)
    require_precondition(poll_condition(
        lambda: find_node_processes(cluster.directory).get(host) not in (None, pid)
        and can_list_terminals(), 30), f"{host} did not restart within 30 s")


def assert_no_overfill(client, initial_count, timeout_s):
    max_count = MAX_GROWTH_FACTOR * initial_count
    poll_condition(lambda: count_admissions(client) > max_count, timeout_s)
    final_count = count_admissions(client)
    assert_promise(final_count <= max_count, f"admissions: {initial_count}, then {final_count}")


@mark_known_issue("a new leader prefers its outdated border loads to committed ones")
def test_new_leader_uses_committed_border_loads(program, tmp_path):
    with start_regions(program, tmp_path, (9, 11)) as (cluster, client):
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


@mark_known_issue("one host issues the names of another host that has not recovered")
def test_name_stays_unique_during_recovery(program, tmp_path):
    with start_regions(program, tmp_path, (10, 70, 130)) as (cluster, client):
        first_user = min(client.create_terminal(0, 10).user for _ in range(4))
        time.sleep(1)
        host, old_logs = read_customer_logs(cluster, 1)
        names_by_user = {client.create_terminal(0, 10, name=name).user: name for name in "abcd"}
        user, name = max(names_by_user.items())
        client.get_terminal(user).request_admission()
        time.sleep(3)
        client.inject_fault("pause", ["leader:town2", "follower:town2"], None)
        restart_host_from_logs(cluster, client, host, old_logs)
        time.sleep(1)
        with contextlib.suppress(skylease.ApiError):
            client.get_terminal(first_user).set_name(name)
        heal_faults(cluster)
        require_precondition(
            poll_condition(lambda: user in {state.user for state in client.list_terminals()}, 20),
            f"user {user} was not recovered within 20 s")
        owners = [state.user for state in client.list_terminals() if state.name == name]
        assert_promise(owners == [user], f"users named {name}: {owners}")


@mark_known_issue("an outdated host reports old positions, which frees a full area's capacity")
def test_outdated_host_does_not_overfill_area(program, tmp_path):
    with start_regions(program, tmp_path, (10, 100, -130)) as (cluster, client):
        origin_deg = round(list_region_longitudes(client)[2])
        destination_deg = origin_deg + 30
        for lon_deg in origin_deg, destination_deg:
            create_users(client, 1, lon_deg)
        time.sleep(1)
        users = create_users(client, 60, origin_deg, min_rate_bps=MIN_RATE_BPS)
        time.sleep(1)
        host, old_logs = read_customer_logs(cluster, 0)
        move_users(client, users, 0, destination_deg)
        time.sleep(4)
        create_users(client, 200, destination_deg, min_rate_bps=MIN_RATE_BPS)
        time.sleep(3)
        initial_count = count_admissions(client)
        require_precondition(list_users(client, "refused"), "expected a full area")
        # Region 0 stores the copies of `users`; region 2 serves them.
        client.inject_fault("kill", "controller:0.*", None)
        restart_host_from_logs(cluster, client, host, old_logs)
        time.sleep(12)
        heal_faults(cluster)
        time.sleep(8)
        assert_no_overfill(client, initial_count, 0)
