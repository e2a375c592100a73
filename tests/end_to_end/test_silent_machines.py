"""Changes of the cluster while one of its machines does not answer."""

import concurrent.futures
import os
import time

from lasting_cluster import SUBNET, Cluster, make_joining_host, open_machines, start_hosts
from layout_recovery import pause_launchers
from process_cluster import wait_until

# The ring does not cover the port, and the first machine runs its cell.
PORT_SCENARIO = f"""
hosts = [
  {{ name = "edge", address = "{SUBNET}.11" }},
  {{ name = "far", address = "{SUBNET}.12", roles = ["access_node"] }},
]
shells = [{{ satellites = 8, planes = 1, inclination_deg = 0 }}]
gateways = [{{ lat_deg = 50, lon_deg = 9 }}]
ground_cells = [{{ name = "port", lat_deg = 50, lon_deg = 10, radius_km = 10 }}]

[[populations]]
count = 10
min_rate_kbps = 128
arrival_s = [0, 0.5]
area = {{ lat_deg = 50, lon_deg = 10, radius_km = 2 }}
"""


def wait_until_silent(host, name):
    """Returns once the registry counts the machine `name` as silent."""
    wait_until(lambda: name in host.get_status()["hosts_down"])
    host.wait_until_time(host.get_status()["time_s"] + 4)


def test_apply_replaces_no_cell_with_one_on_a_stopped_machine(program, tmp_path):
    scenario = tmp_path / "port.toml"
    scenario.write_text(PORT_SCENARIO)
    cells = tmp_path / "cells.csv"
    cells.write_text("name,lat,lon,radius_km\nport,50,10,12\n")
    arguments = ("apply", "--retire", "cell:port", "--cells", cells)
    with open_machines(program, tmp_path, scenario, ("edge", "far"), time.time() + 8) as hosts:
        edge, far = hosts.values()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(Cluster.start_cluster, hosts.values()))
        wait_until(lambda: edge.get_status()["users"]["minimums_served"] == 10)
        far.run_command("down")
        wait_until_silent(edge, "far")
        error = edge.read_error(*arguments)
        assert "host far does not answer" in error and "lose their coverage" in error
        far.start_cluster()
        wait_until(lambda: edge.run_program(arguments[0], "--state", edge.directory, *arguments[1:],
                                            expected_statuses=(0, 2)).returncode == 0)


def test_apply_refuses_while_nodes_serve_without_their_launcher(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    hosts["edge"].up_arguments += ("--bundle-bytes", 0)
    start_hosts(hosts)
    with pause_launchers([hosts["edge"]]):
        wait_until_silent(hosts["a"], "edge")
        error = hosts["a"].read_error("apply", "--retire", "cell:town")
        assert "its nodes can still serve" in error
        hosts["a"].run_command("apply", "--retire", "cell:town", "--force")


def test_backup_names_a_stopped_retired_machine_that_has_nodes(serving_hosts, tmp_path):
    with make_joining_host(serving_hosts["a"], zone="c") as joined:
        joined.start_cluster()
        joined.run_command("retire-host", "c")
        serving_hosts["c"].run_command("down")  # It keeps its gateway.
        result = joined.run_command("backup", "--output", tmp_path / "backup")
    assert list(result["omitted_hosts"]) == ["c"]


def test_retired_machine_without_nodes_blocks_no_key_rotation(serving_hosts, tmp_path):
    with make_joining_host(serving_hosts["a"]) as joined:
        joined.start_cluster("--roles", "access-node,gateway,terminal-host")
        serving_hosts["a"].run_command("retire-host", "d")
    (tmp_path / "key").write_bytes(os.urandom(32))
    for host in serving_hosts.values():
        host.run_command("rotate-keys")
    wait_until(lambda: not serving_hosts["a"].get_status()["rotating_keys"])
