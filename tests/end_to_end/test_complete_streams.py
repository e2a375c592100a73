"""Streams deliver every state that they promise."""

import concurrent.futures
import time

import pytest
from customer_cluster import (
    ONE_CUSTOMER_HOST, RELAY_DELAY, EventRecorder, admit_customers, connect_client,
    create_customers, start_machines,
)
from process_cluster import wait_until
from ring_cluster import start_ring
from test_takeover import wait_for_instance


@pytest.fixture(scope="module")
def client(program, tmp_path_factory):
    with start_ring(program, tmp_path_factory.mktemp("ring")) as (cluster, _):
        yield connect_client(cluster)


def assert_demands_are_streamed(recorder, demands_bps):
    wait_until(lambda: recorder.error
               or set(demands_bps) <= {state.demand_bps for state in list(recorder.states)},
               timeout_s=5)
    assert not recorder.error


def test_events_have_the_last_position_of_an_itinerary(client):
    [user] = admit_customers(client, 1, fleet="ferries")
    terminal = client.get_terminal(user)
    recorder = EventRecorder(client.stream_events("ferries"))
    recorder.wait_for_users(1)
    time_s = terminal.get_state().time_s
    terminal.follow_itinerary([{"time_s": time_s + 2, "lat_deg": 0, "lon_deg": 12},
                               {"time_s": time_s + 5, "lat_deg": 0, "lon_deg": 12.01}])
    wait_until(lambda: terminal.get_state().lon_deg == 12.01)
    wait_until(lambda: recorder.states[-1].lon_deg == 12.01, timeout_s=5)


def test_grants_have_each_concurrent_change(client):
    [user] = admit_customers(client, 1)
    terminal = client.get_terminal(user)
    recorder = EventRecorder(terminal.stream_grants())
    recorder.wait_for_users(1)
    demands_bps = range(200_000, 300_000, 1000)
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(terminal.set_demand, demands_bps))
    assert_demands_are_streamed(recorder, demands_bps)


def test_steady_reader_gets_all_states(client):
    terminal_count = 15_000
    create_customers(client, terminal_count, fleet="tankers")

    def read_slowly():
        end_s = time.monotonic() + 15
        for state in client.stream_events("tankers"):
            yield state
            if time.monotonic() < end_s:
                time.sleep(0.005)

    EventRecorder(read_slowly()).wait_for_users(terminal_count)


def test_streams_have_the_changes_and_deletions_during_a_takeover(program, tmp_path):
    terminal_count = 2000
    with start_machines(program, tmp_path, RELAY_DELAY, ONE_CUSTOMER_HOST) as machines:
        client = connect_client(machines["edge"])
        terminal = client.get_terminal(admit_customers(client, 1)[0])
        users = create_customers(client, terminal_count, fleet="ships")
        events = EventRecorder(client.stream_events("ships"))
        events.wait_for_users(terminal_count)
        grants = EventRecorder(terminal.stream_grants())
        grants.wait_for_users(1)
        machines["victim"].kill_launcher()
        demands_bps = range(200_000, 212_000, 1000)
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            deletion = executor.submit(client.delete_terminals, users)
            for demand_bps in demands_bps:
                terminal.set_demand(demand_bps)
            deletion.result()
        wait_for_instance(machines["edge"], is_standby=True)

        def count_deletions():
            return sum(each.admission == "deleted" for each in events.get_last_states().values())

        # The server would close a stream that reads each terminal in turn, after 60 s.
        wait_until(lambda: events.error or count_deletions() == terminal_count, timeout_s=15)
        if not events.has_error_object():
            assert count_deletions() == terminal_count, events.error
        if not grants.has_error_object():
            assert_demands_are_streamed(grants, demands_bps)
