"""A standby serves the customers of a machine that fails, or that is drained for an upgrade."""

import contextlib
import csv
import os
import shutil
import signal
import time

import pytest

from lasting_cluster import SUBNET, USER_COUNT, open_machines, start_hosts, write_scenario
from process_cluster import TIMEOUT_S, find_node_processes, wait_until
from ring_cluster import NO_SPLITS, create_users, list_users, run_for, wait_for_registry

NAMES = ("edge", "other", "victim")
MIN_RATE_BPS = 128_000
CUSTOMER_COUNT = 9
USERS_PER_CUSTOMER_HOST = 1_000_000
# The first customer host. The generated users are on the other two machines.
HOST = "terminal_host:2"


@pytest.fixture
def machines(program, tmp_path):
    hosts = ", ".join(f'{{ name = "{name}", address = "{SUBNET}.{41 + index}" }}'
                      for index, name in enumerate(NAMES))
    scenario = write_scenario(tmp_path, f"{NO_SPLITS}hosts = [{hosts}]\n")
    with open_machines(program, tmp_path, scenario, NAMES, time.time() + 4) as machines:
        start_hosts(machines)
        wait_for_registry(machines["edge"])
        yield machines


def create_customers(edge):
    """Returns the customers of `HOST`."""
    users = create_users(edge.connect_client(), CUSTOMER_COUNT, 10, min_rate_bps=MIN_RATE_BPS)
    edge.wait_until_healthy(USER_COUNT + CUSTOMER_COUNT)
    wait_for_instance(edge, is_standby=False)
    return [user for user in users if user < USER_COUNT + USERS_PER_CUSTOMER_HOST]


def wait_for_instance(cluster, is_standby):
    def is_serving():
        [host] = [host for host in cluster.get_status()["customer_hosts"] if host["name"] == HOST]
        return host["served_by"] and (host["served_by"] != HOST) == is_standby

    wait_until(is_serving)


def wait_for_service(client, users):
    def is_served(user):
        state = client.get_terminal(user).get_state()
        return not state.is_stale and state.granted_rate_bps >= MIN_RATE_BPS

    wait_until(lambda: all(map(is_served, users)))


def export_rows(machines, table, *options):
    result = machines["edge"].run_program(
        "export", *(machine.directory for machine in machines.values()), table, *options)
    return list(csv.DictReader(result.stdout.splitlines()))


@contextlib.contextmanager
def destroy_machine(machines):
    victim = machines["victim"]
    victim.kill_launcher()
    shutil.rmtree(victim.directory)
    yield
    victim.start_cluster()


@contextlib.contextmanager
def pause_machine(machines):
    victim = machines["victim"]
    pids = [victim.get_status()["launcher_pid"], *find_node_processes(victim.directory).values()]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def cut_machine(machines):
    machines["victim"].run_command("fault", "cut", "host:victim")
    yield
    machines["victim"].run_command("fault", "heal", "host:victim")


@pytest.mark.parametrize("fail_machine", [destroy_machine, pause_machine, cut_machine])
def test_customers_of_a_failed_machine_are_served_and_can_be_changed(machines, fail_machine):
    edge = machines["edge"]
    client = edge.connect_client()
    deleted, renamed, *others = create_customers(edge)
    events = client.stream_events(timeout_s=TIMEOUT_S)
    assert len({next(events).user for _ in range(CUSTOMER_COUNT)}) == CUSTOMER_COUNT
    with fail_machine(machines):
        wait_for_instance(edge, is_standby=True)
        wait_for_service(client, [deleted, renamed, *others])
        assert f"Taken over (1): {HOST} by {HOST}." in edge.run_program(
            "status", "--state", edge.directory, expected_statuses=(0, 1)).stdout
        client.get_terminal(renamed).set_name("renamed")
        client.delete_terminal(deleted)
        assert client.find_terminal("renamed").user == renamed
        assert len(list_users(client, "admitted")) == CUSTOMER_COUNT - 1
        assert next(state for state in events if state.admission == "deleted").user == deleted
    wait_for_instance(edge, is_standby=False)
    wait_for_service(client, [renamed, *others])
    edge.wait_until_healthy(USER_COUNT + CUSTOMER_COUNT - 1)
    client.get_terminal(renamed).set_name("returned")
    assert not next(state for state in events if state.name == "returned").is_host_silent
    edge.check_safety(machines["other"].directory, machines["victim"].directory)


def test_drained_machine_stops_and_returns_without_an_unrecorded_customer(machines):
    edge, victim = machines["edge"], machines["victim"]
    client = edge.connect_client()
    users = create_customers(edge)
    grants = client.get_terminal(users[0]).stream_grants(TIMEOUT_S)
    next(grants)
    assert HOST in victim.run_command("drain", "host:victim")["drained"]
    victim.run_command("down")
    wait_for_service(client, users)
    client.get_terminal(users[0]).set_name("renamed")
    next(state for state in grants if state.name == "renamed")
    victim.start_cluster()
    run_for(edge, 1)
    victim.run_command("drain", "--undo", "host:victim")
    wait_for_instance(edge, is_standby=False)
    wait_for_service(client, users)

    reports = edge.check_safety(machines["other"].directory, victim.directory)
    assert not any(report["unrecorded_terminal_hosts"] for report in reports)
    assert "no_history" not in {row["cause"] for row in export_rows(machines, "outages")}
    assert {int(row["user"]) for row in export_rows(machines, "links")
            if row["end_reason"] == "takeover"} >= set(users)


def test_window_has_the_customers_that_last_moved_before_its_segments(machines):
    edge, other = machines["edge"], machines["other"]
    users = create_customers(edge)
    edge.check_safety(other.directory, machines["victim"].directory)  # Begins new segments.
    other.run_command("down")
    other.start_cluster()
    run_for(edge, 2)
    rows = export_rows(machines, "users", "--at", edge.get_status()["time_s"] - 1)
    assert {int(row["user"]) for row in rows} >= set(users)
