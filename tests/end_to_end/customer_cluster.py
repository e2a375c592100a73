"""Customers, event streams and clusters of three machines."""

import contextlib
import json
import threading
import time
from pathlib import Path

import pytest
import skylease
from lasting_cluster import open_machines, start_hosts, write_scenario
from machine_network import ADDRESSES
from process_cluster import TIMEOUT_S, find_node_processes, wait_until
from ring_cluster import NO_SPLITS, wait_for_registry
from test_takeover import MIN_RATE_BPS, NAMES, wait_for_instance

POSITION = {"lat_deg": 0, "lon_deg": 12}
MAX_BATCH_SIZE = 250
RELAY_DELAY = "relay = [{ delay_ms = [20, 80] }]\n"
ONE_CUSTOMER_HOST = ("--customer-hosts", 1)


def connect_client(cluster, token=None):
    """Returns a client whose requests time out after `TIMEOUT_S`, for loaded machines."""
    endpoint = json.loads((cluster.directory / "api.json").read_bytes())
    return skylease.Client(endpoint["url"], token or Path(endpoint["token_file"]), TIMEOUT_S)


def request_json(client, method, path, body=None):
    """Makes one attempt, and returns the status and the first JSON object of the response."""
    try:
        with client.transport.open_response(method, path, body) as response:
            return response.status, json.loads(response.readline())
    except skylease.ApiError as error:
        return error.status, {"message": error.message}


def create_customers(client, count, **keys):
    """Returns the ascending users of `count` new terminals with the same `keys`."""
    users = []
    # Concurrent batches exceed the registry's deadline on a loaded machine.
    while batch_size := min(count - len(users), MAX_BATCH_SIZE):
        states = client.create_terminals([{**POSITION, **keys}] * batch_size)
        users += [state.user for state in states]
    return sorted(users)


def admit_customers(client, count, min_rate_bps=MIN_RATE_BPS, **keys):
    """As `create_customers`, but returns once the registry has committed each admission."""
    users = create_customers(client, count, admission={"min_rate_bps": min_rate_bps}, **keys)
    wait_until(lambda: set(users) <= {
        state.user for state in client.list_terminals(admission="admitted", allow_stale=True)
        if not state.is_stale})
    return users


def wait_for_more_service(client, user):
    """Returns the usage of `user` once its `served_s` has grown by 1 s."""
    terminal = client.get_terminal(user)
    served_s = terminal.get_usage().totals.served_s
    wait_until(lambda: terminal.get_usage().totals.served_s >= served_s + 1)
    return terminal.get_usage()


def sum_owed_s(totals):
    return totals.served_s + totals.outage_s + totals.unknown_s


@contextlib.contextmanager
def start_machines(program, directory, prefix="", up_arguments=(), network=None):
    """Yields the machines of test_takeover.py. `victim` serves the first customer host."""
    hosts = ", ".join(f'{{ name = "{name}", address = "{ADDRESSES[name]}" }}' for name in NAMES)
    scenario = write_scenario(directory, f"{NO_SPLITS}{prefix}hosts = [{hosts}]\n")
    with open_machines(program, directory, scenario, NAMES, time.time() + 4) as machines:
        for machine in machines.values():
            machine.up_arguments += tuple(up_arguments)
        with pytest.MonkeyPatch.context() as patch:
            if network:
                patch.setenv("LD_PRELOAD", str(network.library))
            start_hosts(machines)
        wait_for_registry(machines["edge"])
        wait_for_instance(machines["edge"], is_standby=False)
        yield machines


def find_registry_leader(machines):
    """Returns the name of the machine that runs the registry's leader."""
    registry = {}
    wait_until(lambda: registry.update(machines["edge"].get_status()["registry"])
               or registry["leader"])
    return next(name for name, machine in machines.items()
                if registry["leader"].replace(":", "-") in find_node_processes(machine.directory))


class EventRecorder:
    """Reads a stream on a thread, until the stream or its cluster ends."""

    def __init__(self, events):
        self.states = []
        self.error = None
        threading.Thread(target=self._read_events, args=(events,), daemon=True).start()

    def _read_events(self, events):
        try:
            for state in events:
                self.states.append(state)
        except (skylease.ApiError, OSError) as error:
            self.error = error

    def has_error_object(self):
        return isinstance(self.error, skylease.ApiError)

    def get_last_states(self):
        return {state.user: state for state in list(self.states)}

    def wait_for_users(self, user_count):
        wait_until(lambda: self.error or len(self.get_last_states()) >= user_count)
        assert not self.error, f"the stream ended early: {self.error!r}"
