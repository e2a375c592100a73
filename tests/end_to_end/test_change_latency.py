"""The wait for the copy of a change takes one commit, and does not limit the rate of changes."""

import concurrent.futures
import itertools
import re
import time

from lasting_cluster import Cluster, write_scenario
from process_cluster import wait_until
from ring_cluster import NO_SPLITS, apply_without_commit, start_ring

# Two of the launcher's regular polls, of which a copy needs three, are 20 ms apart.
MAX_DURATION_S = 0.035
WAVE_SIZE = 20
WAVE_COUNT = 6


def test_change_does_not_wait_for_regular_polls(program, tmp_path):
    scenario = write_scenario(tmp_path, NO_SPLITS)
    # Adjacent gateways in one zone commit in a few milliseconds.
    longitudes_deg = iter((9.9, 10, 10.1))
    scenario.write_text(re.sub(
        r'zone = ".", [^}]*',
        lambda _: f'zone = "a", lat_deg = 0, lon_deg = {next(longitudes_deg)}',
        scenario.read_text()))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        terminal = cluster.connect_client().create_terminal(0, 10)
        demands_bps = itertools.count(1000)

        def measure_change():
            start_s = time.monotonic()
            terminal.set_demand(next(demands_bps))
            return time.monotonic() - start_s

        # A loaded machine only lengthens a change, so the shortest one counts.
        wait_until(lambda: measure_change() < MAX_DURATION_S)


def test_changes_that_wait_for_copies_leave_connections_free(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        states = client.create_terminals([{"lat_deg": 0, "lon_deg": 10}] * (WAVE_SIZE * WAVE_COUNT))
        terminals = [cluster.connect_client().get_terminal(state.user) for state in states]
        cluster.run_command("fault", "pause", "controller:*")
        changes = []

        def count_applied_changes():
            for change in changes:
                assert not change.done() or not change.exception()
            return sum(state.fleet == "changed" for state in client.list_terminals())

        with concurrent.futures.ThreadPoolExecutor(len(terminals)) as executor:
            for start in range(0, len(terminals), WAVE_SIZE):
                changes += [executor.submit(apply_without_commit, terminal.set_fleet, "changed")
                            for terminal in terminals[start:start + WAVE_SIZE]]
                wait_until(lambda: count_applied_changes() == len(changes))
        assert not any(change.exception() for change in changes)
