"""Reads and streams with tens of milliseconds between machines, and without a fault."""

import collections
import concurrent.futures
import contextlib
import functools
import itertools
import os
import threading
import time

import pytest
from customer_cluster import (
    ONE_CUSTOMER_HOST, RELAY_DELAY, EventRecorder, connect_client, create_customers, request_json,
    start_machines,
)
from machine_network import MachineNetwork
from process_cluster import wait_until
from skylease.client import DEFAULT_TIMEOUT_S
from test_takeover import wait_for_instance

Read = collections.namedtuple("Read", "start_s end_s name")
HANDOVER_ROUND_COUNT = 6


@contextlib.contextmanager
def repeat_on_threads(functions):
    """Calls each function in a loop on a thread of its own, until the block ends."""
    is_stopping = threading.Event()

    def repeat_function(function):
        while not is_stopping.is_set():
            function()

    with concurrent.futures.ThreadPoolExecutor(len(functions)) as executor:
        futures = []
        try:
            for function in functions:
                futures.append(executor.submit(repeat_function, function))
                time.sleep(0.02)  # Spreads the requests over a round trip.
            yield
        finally:
            is_stopping.set()
    for future in futures:
        future.result()


def find_regression(reads):
    """Returns three consecutive reads of one name, another, and the first again, or None."""
    reads_by_name = collections.defaultdict(list)
    for read in sorted(reads):
        reads_by_name[read.name].append(read)
    for name, own_reads in reads_by_name.items():
        first, last = min(own_reads, key=lambda read: read.end_s), own_reads[-1]
        for read in reads:
            if read.name != name and first.end_s < read.start_s and read.end_s < last.start_s:
                return first, read, last
    return None


def drain_victim(machines, *options):
    machines["victim"].run_command("drain", *options, "host:victim")
    wait_for_instance(machines["edge"], is_standby=not options)


@pytest.fixture
def distant_machines(program, tmp_path):
    network = MachineNetwork(tmp_path, delay_ms=30)
    with start_machines(program, tmp_path, "", ONE_CUSTOMER_HOST, network) as machines:
        yield machines


def test_reads_are_monotonic_at_a_handover(distant_machines):
    clients = [connect_client(machine) for machine in distant_machines.values()]
    [user] = create_customers(clients[0], 1)
    path, counter, reads = f"/v1/terminals/{user}", itertools.count(), []

    def write_name(client):
        request_json(client, "PATCH", path, {"name": f"name {next(counter)}"})

    def read_name(client):
        start_s = time.monotonic()
        status, state = request_json(client, "GET", path)
        if status == 200 and not state["is_stale"]:
            reads.append(Read(start_s, time.monotonic(), state["name"]))
        time.sleep(0.005)

    for _ in range(HANDOVER_ROUND_COUNT):
        reads.clear()
        with repeat_on_threads([functools.partial(function, client)
                                for function in (write_name, read_name) for client in clients * 3]):
            drain_victim(distant_machines)
            drain_victim(distant_machines, "--undo")
        assert not find_regression(reads)


def test_events_have_the_last_state_after_a_handover(distant_machines):
    client = connect_client(distant_machines["edge"])
    users = create_customers(client, 900, fleet="ships")
    for round_index in range(HANDOVER_ROUND_COUNT):
        recorder = EventRecorder(connect_client(distant_machines["victim"]).stream_events("ships"))
        recorder.wait_for_users(len(users))
        remaining_users, names = iter(users), {}

        def rename_terminal():
            if (user := next(remaining_users, None)) is None:
                return time.sleep(0.05)
            name = f"ship {user} in round {round_index}"
            if request_json(client, "PATCH", f"/v1/terminals/{user}", {"name": name})[0] == 200:
                names[user] = name

        def list_outdated_users():
            states = recorder.get_last_states()
            return [user for user, name in names.items() if states[user].name != name]

        with repeat_on_threads([rename_terminal] * 20):
            drain_victim(distant_machines)
        wait_until(lambda: recorder.has_error_object() or not list_outdated_users(), timeout_s=8)
        drain_victim(distant_machines, "--undo")


def test_names_of_a_page_are_unique(program, tmp_path):
    host_count = 12
    with start_machines(
            program, tmp_path, RELAY_DELAY, ["--customer-hosts", host_count]) as machines:
        clients = [connect_client(machine) for machine in machines.values()]
        users = create_customers(clients[0], host_count)
        owners, duplicates = itertools.cycle([users[0], users[-1]]), []

        def move_name():
            path = f"/v1/terminals/{next(owners)}"
            for name in "flagship", None:
                request_json(clients[0], "PATCH", path, {"name": name})

        def read_page(client):
            status, page = request_json(client, "GET", "/v1/terminals")
            if status == 200 and not (page["is_stale"] or page["is_host_silent"]):
                named_users = [state["user"] for state in page["terminals"] if state["name"]]
                if len(named_users) > 1:
                    duplicates.append(named_users)

        with repeat_on_threads(
                [move_name, *(functools.partial(read_page, client) for client in clients * 2)]):
            time.sleep(20)
        assert not duplicates


@pytest.mark.skipif(os.environ.get("SKYLEASE_FULL_SIZE") != "1",
                    reason="SKYLEASE_FULL_SIZE is not 1")
def test_small_fleet_among_800000_customers_is_listed(program, tmp_path):
    with start_machines(program, tmp_path, RELAY_DELAY, ["--customer-hosts", 16]) as machines:
        client = connect_client(machines["edge"])
        create_customers(client, 10, fleet="tankers")
        with concurrent.futures.ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda _: create_customers(client, 50_000), range(16)))
        start_s = time.monotonic()
        status, _ = request_json(client, "GET", "/v1/terminals?fleet=tankers")
        duration_s = time.monotonic() - start_s
        assert status == 200 and duration_s < DEFAULT_TIMEOUT_S
