"""Machines that are given no start time, or no scenario either."""

import concurrent.futures
import os
import shutil
import time

import pytest

from lasting_cluster import SATELLITE_COUNT, SUBNET, Cluster, start_hosts
from layout_recovery import run_without_waiting
from process_cluster import find_node_processes, wait_until


@pytest.fixture
def hosts(make_hosts):
    """They have not started, and have no --start-time."""
    hosts = make_hosts(time.time())
    for host in hosts.values():
        host.up_arguments = host.up_arguments[:-2]
    return hosts


def make_bare_host(hosts, name, *arguments):
    directory = hosts["a"].directory.parent
    return Cluster(hosts["a"].program, directory / name, "--host", name,
                   "--key-file", directory / "key", "--peer", f"{SUBNET}.13", *arguments)


def start_others(hosts, names):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(Cluster.start_cluster, [hosts[name] for name in names]))
    hosts["edge"].wait_until_healthy()


def test_first_start_waits_for_all_machines_and_a_lost_one_creates_no_cluster(hosts):
    edge = hosts["edge"]
    for name in ("c", "edge"):
        host = hosts[name]
        assert "with the same key file on host" in host.read_error(
            "up", *host.up_arguments, "--timeout-s", 0, expected_status=3)
    start_others(hosts, "ab")
    node_count = edge.get_status()["node_count"]
    for host in hosts.values():
        host.run_command("down")

    shutil.rmtree(edge.directory)
    edge.read_error("up", *edge.up_arguments, "--timeout-s", 2, expected_status=3)
    assert not find_node_processes(edge.directory)
    start_others(hosts, "abc")
    assert edge.get_status()["node_count"] == node_count


def test_machines_of_any_role_join_with_an_address_and_the_key_file(hosts, tmp_path):
    start_hosts(hosts)
    edge = hosts["edge"]
    edge.run_command("apply", "--retire", "satellite:40")
    (tmp_path / "key").write_bytes(os.urandom(32))
    with make_bare_host(hosts, "d") as unknown:
        assert "no running cluster with the key" in unknown.read_error(
            "up", *unknown.up_arguments, expected_status=3)
        hosts["b"].run_command("rotate-keys")
        assert "no such host" in unknown.read_error("up", *unknown.up_arguments)
    with make_bare_host(hosts, "d", "--join", f"{SUBNET}.15", "--zone", "a") as core, \
            make_bare_host(hosts, "e", "--join", f"{SUBNET}.16", "--zone", "new", "--roles",
                           "access-node,gateway,terminal-host") as site:
        for host in (core, site):
            host.start_cluster()
        for host in (*hosts.values(), core, site):
            host.run_command("rotate-keys")
        assert site.run_command("retire-host", "a")["added_replicas"][0]["host"] == "d"
        assert list(find_node_processes(site.directory)) == ["api-agent-5"]

        (tmp_path / "cells.csv").write_text("name,lat,lon\nharbour,0,10.05\nport,0,10.1\n")
        (tmp_path / "gateways.csv").write_text("name,zone,lat,lon\nd,new,1,11\n")
        core.run_command("apply", "--cells", tmp_path / "cells.csv",
                         "--gateways", tmp_path / "gateways.csv")
        assert {f"access-node-{SATELLITE_COUNT + 1}", "gateway-3"} < set(
            find_node_processes(site.directory))
        site.run_command("down")
        for host in (*hosts.values(), core):
            host.run_command("down")
        run_without_waiting(site, "up", *site.up_arguments, "--customer-hosts", 4)
        assert "terminal-host-5" in find_node_processes(site.directory)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(Cluster.start_cluster, (*hosts.values(), core)))
        wait_until(lambda: not site.get_status()["host_differences"])
        site.wait_until_healthy()


def test_replacement_machine_needs_only_a_peer(hosts):
    start_hosts(hosts)
    hosts["a"].run_command("split", "--region", 0)
    hosts["c"].run_command("down")
    shutil.rmtree(hosts["c"].directory)
    assert len(make_bare_host(hosts, "c").start_cluster()["regions"]) == 2
    hosts["edge"].wait_until_healthy()
