"""The answers of a machine that the network cuts off from one or both of the others."""

import pytest
from customer_cluster import (
    ONE_CUSTOMER_HOST, EventRecorder, connect_client, create_customers, find_registry_leader,
    request_json, start_machines,
)
from machine_network import MachineNetwork
from process_cluster import wait_until
from test_takeover import wait_for_instance


@pytest.fixture(scope="module")
def cluster(program, tmp_path_factory):
    """Yields the machines and their network. `victim` serves the only customer host."""
    directory = tmp_path_factory.mktemp("cuts")
    network = MachineNetwork(directory)
    with start_machines(program, directory, "", ONE_CUSTOMER_HOST, network) as machines:
        yield machines, network


def test_isolated_machine_marks_or_refuses_what_it_cannot_know(cluster):
    machines, network = cluster
    client, isolated_client = connect_client(machines["edge"]), connect_client(machines["victim"])
    fleet_client = connect_client(machines["victim"], isolated_client.create_fleet_token("buyer"))
    [sold] = create_customers(client, 1, fleet="seller")
    recorders = [EventRecorder(isolated_client.stream_events("seller")),
                 EventRecorder(isolated_client.get_terminal(sold).stream_grants())]
    empty_recorder = EventRecorder(isolated_client.stream_events("buyer"))
    for recorder in recorders:
        recorder.wait_for_users(1)

    network.cut_paths("victim")
    try:
        wait_for_instance(machines["edge"], is_standby=True)
        [created] = create_customers(client, 1)
        client.get_terminal(sold).set_fleet("buyer")
        assert request_json(isolated_client, "GET", f"/v1/terminals/{created}/grants")[0] == 503
        responses = [request_json(fleet_client, "GET", f"/v1/terminals/{user}")
                     for user in (sold, created)]
        # The answer must not tell another fleet's terminal from an absent one.
        assert responses[0][0] == 503 and responses[0] == responses[1]
        wait_until(lambda: empty_recorder.has_error_object() and all(
            each.has_error_object() or each.states[-1].is_stale for each in recorders),
            timeout_s=35)
    finally:
        network.heal_cuts()
    wait_until(lambda: all(
        each.has_error_object() or (each.states[-1].fleet, each.states[-1].is_stale)
        == ("buyer", False) for each in recorders))


def test_changes_commit_during_a_partial_cut(cluster):
    machines, network = cluster
    [user] = create_customers(connect_client(machines["edge"]), 1)
    leader = find_registry_leader(machines)
    name = next(name for name in machines if name != leader)
    client = connect_client(machines[name])
    network.cut_paths(name, [leader])
    try:
        wait_until(lambda: request_json(
            client, "PUT", f"/v1/terminals/{user}/demand", {"demand_bps": 1000})[0] == 200,
            timeout_s=12)
    finally:
        network.heal_cuts()
    assert find_registry_leader(machines) == leader
