"""A change takes one commit, and does not wait for a poll."""

import itertools
import re
import time

from lasting_cluster import Cluster, write_scenario
from process_cluster import wait_until
from ring_cluster import NO_SPLITS

MAX_DURATION_S = 0.035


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
