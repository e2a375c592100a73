"""Access nodes that `apply` adds protect as soon as they serve."""

import time

from lasting_cluster import Cluster
from process_cluster import wait_until
from region_cluster import NETWORK, POPULATION, start_regions

CELLS = "".join(f'[[ground_cells]]\nname = "cell{index}"\nlat_deg = {lat_deg}\nlon_deg = 10\n'
                for index, lat_deg in enumerate((80, 80.01)))
SHELL = ('[[shells]]\nname = "extra"\nsatellites = 40\nplanes = 1\ninclination_deg = 0\n'
         'altitude_km = 1200\n')


def request_minimums(client, positions, require_protection):
    terms = {"min_rate_bps": 100_000, "require_protection": require_protection}
    client.create_terminals([{"lat_deg": lat_deg, "lon_deg": lon_deg, "admission": terms}
                             for lat_deg, lon_deg in positions])


def wait_for_reason(client, reason):
    """Waits until every terminal is admitted with `reason`."""
    wait_until(lambda: all((state.admission, state.reason) == ("admitted", reason)
                           for state in client.list_terminals()))


def expect_protection(client, positions):
    """Requests protected minimums. Their first decisions must admit them."""
    request_minimums(client, positions, True)
    client.wait_for_answers(timeout_s=60)
    assert {state.reason for state in client.list_terminals()} <= {None, "commit_timeout"}
    wait_for_reason(client, None)


def test_scheduled_resize_of_a_cell_refuses_nobody(program, tmp_path):
    with start_regions(program, tmp_path, (10,), CELLS) as (cluster, client):
        path = tmp_path / "cells.csv"
        path.write_text("name,lat_deg,lon_deg,radius_km\ncell1,80.01,10,20\n")
        cluster.run_command("apply", "--retire", "cell:cell1", "--cells", path, "--epoch", 36_000)
        time.sleep(3)
        expect_protection(client, [(80, 10)])


def test_added_satellites_protect_once_they_serve(program, tmp_path):
    scenario = tmp_path / "sparse.toml"
    scenario.write_text(NETWORK.replace("satellites = 48", "satellites = 20")
                        + POPULATION.format(index=0, lon_deg=10))
    positions = [(0, lon_deg) for lon_deg in range(0, 20, 2)]
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        request_minimums(client, positions, False)
        wait_for_reason(client, "unprotected")
        (tmp_path / "shell.toml").write_text(SHELL)
        cluster.run_command("apply", "--shells", tmp_path / "shell.toml")
        wait_for_reason(client, None)
        expect_protection(client, positions)
