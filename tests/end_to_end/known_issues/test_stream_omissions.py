"""Streams omit states, or end without an error object."""

import concurrent.futures
import time

import pytest
from customer_cluster import (
    ONE_CUSTOMER_HOST, RELAY_DELAY, EventRecorder, admit_customers, connect_client,
    create_customers, start_machines,
)
from expected_failure import assert_promise, mark_known_issue, poll_condition
from process_cluster import wait_until
from ring_cluster import start_ring
from test_takeover import wait_for_instance

DELIVERY_TIMEOUT_S = 5


@pytest.fixture(scope="module")
def client(program, tmp_path_factory):
    with start_ring(program, tmp_path_factory.mktemp("ring")) as (cluster, _):
        yield connect_client(cluster)


def assert_demands_are_streamed(recorder, demands_bps):
    def list_omitted_demands():
        return sorted(set(demands_bps) - {state.demand_bps for state in list(recorder.states)})

    assert_promise(
        poll_condition(lambda: recorder.has_error_object() or not list_omitted_demands(),
                       DELIVERY_TIMEOUT_S),
        f"{len(list_omitted_demands())} of {len(demands_bps)} confirmed demands are omitted")


@mark_known_issue("/v1/events omits the moves along an itinerary")
def test_events_have_the_last_position_of_an_itinerary(client):
    [user] = admit_customers(client, 1, fleet="ferries")
    terminal = client.get_terminal(user)
    recorder = EventRecorder(client.stream_events("ferries"))
    recorder.wait_for_users(1)
    time_s = terminal.get_state().time_s
    terminal.follow_itinerary([{"time_s": time_s + 2, "lat_deg": 0, "lon_deg": 12},
                               {"time_s": time_s + 5, "lat_deg": 0, "lon_deg": 12.01}])
    wait_until(lambda: terminal.get_state().lon_deg == 12.01)
    assert_promise(poll_condition(lambda: recorder.states[-1].lon_deg == 12.01, DELIVERY_TIMEOUT_S),
                   [state.lon_deg for state in recorder.states])


@mark_known_issue("/grants merges the changes of concurrent writers")
def test_grants_have_each_concurrent_change(client):
    [user] = admit_customers(client, 1)
    terminal = client.get_terminal(user)
    recorder = EventRecorder(terminal.stream_grants())
    recorder.wait_for_users(1)
    demands_bps = range(200_000, 300_000, 1000)
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(terminal.set_demand, demands_bps))
    assert_demands_are_streamed(recorder, demands_bps)


@mark_known_issue("the server closes the stream of a slow reader without an error object")
def test_steady_reader_gets_all_states_or_an_error_object(client):
    terminal_count = 15_000
    create_customers(client, terminal_count, fleet="tankers")

    def read_slowly():
        end_s = time.monotonic() + 15
        for state in client.stream_events("tankers"):
            yield state
            if time.monotonic() < end_s:
                time.sleep(0.005)

    recorder = EventRecorder(read_slowly())
    wait_until(lambda: recorder.error or len(recorder.states) >= terminal_count)
    assert_promise(not recorder.error or recorder.has_error_object(),
                   f"{recorder.error!r} after {len(recorder.states)} states")


@mark_known_issue("/grants omits the changes that commit during a takeover")
def test_grants_have_each_change_during_a_takeover(program, tmp_path):
    with start_machines(program, tmp_path) as machines:
        client = connect_client(machines["edge"])
        terminal = client.get_terminal(admit_customers(client, 3)[0])
        recorder = EventRecorder(terminal.stream_grants())
        recorder.wait_for_users(1)
        machines["victim"].kill_launcher()
        demands_bps = range(200_000, 212_000, 1000)
        for demand_bps in demands_bps:
            terminal.set_demand(demand_bps)
        wait_for_instance(machines["edge"], is_standby=True)
        assert_demands_are_streamed(recorder, demands_bps)


@mark_known_issue("/v1/events reads each terminal that was deleted during a takeover in turn")
def test_events_have_the_deletions_during_a_takeover(program, tmp_path):
    terminal_count = 2000
    with start_machines(program, tmp_path, RELAY_DELAY, ONE_CUSTOMER_HOST) as machines:
        client = connect_client(machines["edge"])
        users = create_customers(client, terminal_count, fleet="ships")
        recorder = EventRecorder(client.stream_events("ships"))
        recorder.wait_for_users(terminal_count)
        machines["victim"].kill_launcher()
        client.delete_terminals(users)
        wait_for_instance(machines["edge"], is_standby=True)

        def count_deletions():
            return sum(each.admission == "deleted" for each in recorder.get_last_states().values())

        assert_promise(
            poll_condition(
                lambda: recorder.has_error_object() or count_deletions() == terminal_count, 15),
            f"{count_deletions()} of {terminal_count} deletions; error: {recorder.error!r}")
