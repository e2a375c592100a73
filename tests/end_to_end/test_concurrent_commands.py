"""Commands that overlap on different machines."""

import concurrent.futures
import json

from lasting_cluster import SATELLITE_COUNT, make_joining_host
from layout_recovery import pause_launchers, run_without_waiting
from process_cluster import find_node_processes, wait_until

CELL_COUNT = 4


def run_concurrently(*calls):
    """Each call is a host and the arguments of its `run_command`."""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(host.run_command, *arguments) for host, *arguments in calls]
    return [future.result() for future in futures]


def write_cells(path, name):
    path.write_text("name,lat,lon\n" + "".join(
        f"{name}-{index},{len(name) + 30},{index}\n" for index in range(CELL_COUNT)))
    return path


def count_access_nodes(host):
    return sum("access-node" in name for name in find_node_processes(host.directory))


def test_concurrent_replacements_keep_a_majority_of_logs(serving_hosts):
    hosts = serving_hosts
    # The leaders are left out, because their drains would delay one command.
    for prefix, get_group in (("controller:0.", hosts["edge"].get_region),
                              ("registry:", lambda: hosts["edge"].get_status()["registry"])):
        wait_until(lambda: get_group()["leader"] and get_group()["voting_count"] == 3)
        leader = get_group()["leader"]
        run_concurrently(*[(hosts[name], "replace", f"{prefix}{index}", "--timeout-s", 30)
                           for index, name in enumerate("abc") if f"{prefix}{index}" != leader])
        wait_until(lambda: get_group()["voting_count"] == 3)
    hosts["edge"].wait_until_healthy()
    assert hosts["edge"].get_status()["faults"] == []


def test_concurrent_network_changes_all_take_effect(serving_hosts, tmp_path):
    names = ("a", "bb", "ccc")
    run_concurrently(*[
        (serving_hosts[name[0]], "apply", "--cells", write_cells(tmp_path / f"{name}.csv", name))
        for name in names])
    expected_count = SATELLITE_COUNT + 1 + len(names) * CELL_COUNT
    wait_until(lambda: count_access_nodes(serving_hosts["edge"]) == expected_count)


def test_launcher_follows_a_layout_that_moves_added_nodes(serving_hosts, tmp_path):
    hosts = serving_hosts
    edge = hosts["edge"]
    scenario_path = edge.directory / "scenario.bin"
    with make_joining_host(hosts["a"]) as joined:
        joined.start_cluster("--roles", "access-node")
        wait_until(lambda: json.loads(scenario_path.read_bytes())["changes"])
        earlier = json.loads(scenario_path.read_bytes())
        hosts["a"].run_command("retire-host", "d")
    hosts["a"].run_command("apply", "--cells", write_cells(tmp_path / "cells.csv", "cell"))
    edge.run_command("down")
    # A recovered registry can import a layout after the network that was computed from it.
    scenario_path.write_text(json.dumps(json.loads(scenario_path.read_bytes()) | {
        key: earlier[key] for key in ("changes", "layout_version")}))
    with pause_launchers(hosts[name] for name in "abc"):
        run_without_waiting(edge, "up", *edge.up_arguments)
        assert count_access_nodes(edge) == SATELLITE_COUNT + 1 + CELL_COUNT // 2
    wait_until(lambda: count_access_nodes(edge) == SATELLITE_COUNT + 1 + CELL_COUNT)
    wait_until(lambda: edge.run_program("status", "--state", edge.directory,
                                        expected_statuses=(0, 1, 2, 3)).returncode == 0)
