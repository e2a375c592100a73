"""The service records of a machine that the network cuts off, and after its return."""

import time
from types import SimpleNamespace

import pytest
from customer_cluster import (
    ONE_CUSTOMER_HOST, admit_customers, connect_client, create_customers, request_json,
    start_machines, wait_for_more_service,
)
from lasting_cluster import SUBNET, make_joining_host, open_machines, write_scenario
from machine_network import MachineNetwork
from process_cluster import wait_until
from ring_cluster import NO_SPLITS, run_for, wait_for_registry
from test_takeover import MIN_RATE_BPS, wait_for_instance

MAX_PENDING_S = 35  # The age up to which served time may be missing from a record.


@pytest.fixture(scope="module")
def partition(program, tmp_path_factory):
    """Isolates the machine of the only customer host, and returns what clients have observed."""
    directory = tmp_path_factory.mktemp("partition")
    network = MachineNetwork(directory)
    with start_machines(program, directory, "", ONE_CUSTOMER_HOST, network) as machines:
        edge, victim = machines["edge"], machines["victim"]
        client, isolated_client = connect_client(edge), connect_client(victim)
        start_s = edge.get_status()["time_s"]
        served_users = [admit_customers(client, 1, lon_deg=10 + 2 * index)[0] for index in range(8)]
        [admitted] = create_customers(client, 1, fleet="ships")
        wait_until(lambda: request_json(
            isolated_client, "GET", f"/v1/terminals/{admitted}/usage")[0] == 200)

        network.cut_paths("victim")
        wait_for_instance(edge, is_standby=True)
        client.update_terminals([{"user": admitted, "admission": {"min_rate_bps": MIN_RATE_BPS}}])
        wait_for_more_service(client, admitted)
        run_for(edge, MAX_PENDING_S)
        result = SimpleNamespace(
            usage=request_json(isolated_client, "GET", "/v1/fleets/ships/usage"),
            terminal_usage=request_json(isolated_client, "GET", f"/v1/terminals/{admitted}/usage"),
            csv_status=request_json(isolated_client, "GET", "/v1/fleets/ships/usage?format=csv")[0])

        network.heal_cuts()
        wait_for_instance(edge, is_standby=False)
        run_for(edge, 8)
        result.byte_counts = [client.get_terminal(user).get_usage().totals.downlink_bytes
                              for user in served_users]
        result.max_byte_count = MIN_RATE_BPS / 8 * (edge.get_status()["time_s"] - start_s)
        return result


def test_outdated_usage_is_marked_or_refused(partition):
    status, usage = partition.usage
    assert status == 200 and usage["is_stale"], usage
    status, usage = partition.terminal_usage
    assert status == 503 or usage["is_stale"], usage
    assert partition.csv_status == 503


def test_recorded_bytes_do_not_exceed_the_demand(partition):
    assert max(partition.byte_counts) <= partition.max_byte_count, (
        f"{partition.byte_counts} bytes of at most {partition.max_byte_count:.0f}")


def test_records_are_current_without_a_retired_machine(program, tmp_path):
    hosts = f'hosts = [{{ name = "a", address = "{SUBNET}.12" }}]\n'
    scenario = write_scenario(tmp_path, NO_SPLITS + hosts)
    with open_machines(program, tmp_path, scenario, ["a"], time.time() + 3) as machines:
        first = machines["a"]
        first.start_cluster()
        admit_customers(connect_client(first), 1, fleet="ships")
        with make_joining_host(first, zone="b") as joined:
            joined.start_cluster()
            wait_for_registry(first)
            first.run_command("retire-host", "d")
        # A restarted launcher has no earlier exchange that would have to expire.
        first.run_command("down")
        first.start_cluster()
        client = connect_client(first)
        wait_until(lambda: request_json(client, "GET", "/v1/fleets/ships/usage")[1].get("is_stale")
                   is False)
