"""One command on any machine changes the whole cluster, and no start needs the registry."""

import json
import time

from lasting_cluster import SATELLITE_COUNT, start_hosts, write_ring
from process_cluster import find_node_processes, wait_until


def read_stored_scenario(host):
    return json.loads((host.directory / "scenario.bin").read_bytes())


def test_one_apply_reaches_all_machines_and_a_repetition_changes_nothing(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    (tmp_path / "cells.csv").write_text("name,lat,lon\nharbour,0,10.05\n")
    (tmp_path / "gateways.csv").write_text("name,zone,lat,lon\nd,b,1,11\nc,c,-4,-1\n")
    elements = write_ring(tmp_path / "more.csv", 0.02, SATELLITE_COUNT + 1)
    arguments = ("--elements", elements, "--add-satellites", "--cells", tmp_path / "cells.csv",
                 "--gateways", tmp_path / "gateways.csv", "--retire", "satellite:40")
    assert hosts["a"].run_command("apply", *arguments)["added_cells"] == ["harbour"]
    assert f"access-node-{SATELLITE_COUNT + 2}" in find_node_processes(hosts["edge"].directory)
    assert "gateway-3" in find_node_processes(hosts["b"].directory)
    expected = read_stored_scenario(hosts["a"])
    assert expected["revision"] == 1
    for host in hosts.values():
        host.run_command("apply", *arguments)
        assert read_stored_scenario(host) == expected
    hosts["edge"].wait_until_healthy()


def test_machines_restart_and_exchange_changes_without_the_registry(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    edge.run_command("down")
    (tmp_path / "cells.csv").write_text("name,lat,lon\nharbour,0,10.05\n")
    hosts["a"].run_command("apply", "--cells", tmp_path / "cells.csv")
    for index, name in enumerate("ab"):
        hosts[name].run_command("fault", "kill", f"registry:{index}")
    hosts["c"].run_command("down")
    for name in ("edge", "c"):
        assert hosts[name].start_cluster()["serving"]
    assert f"access-node-{SATELLITE_COUNT + 1}" in find_node_processes(edge.directory)
    for command in (("apply", "--retire", "cell:town"), ("move", "0.0", "--to", "a")):
        assert "the registry has no leader" in edge.read_error(*command, "--timeout-s", 1,
                                                               expected_status=3)
    for name in "ab":
        hosts[name].run_command("fault", "heal", f"host:{name}")
    wait_until(lambda: edge.get_status()["registry"]["leader"])
    assert edge.run_command("apply", "--retire", "cell:town")["retired_cells"] == ["town"]
