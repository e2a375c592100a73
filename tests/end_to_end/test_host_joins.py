"""Machines that join, return or restart with an outdated view of the cluster."""

import shutil
import subprocess
import time

from lasting_cluster import SUBNET, make_joining_host, start_hosts
from layout_recovery import pause_launchers, run_without_waiting
from process_cluster import wait_until

FAST_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 86400;
  return result;
}
"""


def test_machines_reach_hosts_that_are_not_in_the_scenario_file(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    with make_joining_host(hosts["a"]) as first, make_joining_host(hosts["a"], "e", "b") as second:
        first.start_cluster()
        edge.run_command("retire-host", "a")
        for name in "bc":
            hosts[name].run_command("fault", "drain", f"host:{name}", "except=gateway:*")
        wait_until(lambda: edge.get_region()["leader"] == "controller:0.3")
        second.start_cluster()

        for host in hosts.values():
            host.run_command("down")
        shutil.rmtree(edge.directory)
        edge.read_error("up", *edge.up_arguments, "--timeout-s", 0, expected_status=3)
        wait_until(lambda: edge.get_region()["replicas"][-1]["name"] == "controller:0.3")


def test_join_returns_a_machine_that_was_retired_while_stopped(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    with make_joining_host(hosts["a"]) as added:
        added.start_cluster()
        hosts["a"].run_command("down")
        edge.run_command("retire-host", "a")
        hosts["a"].start_cluster("--join", f"{SUBNET}.12", "--zone", "a")
        assert edge.run_command("retire-host", "d")["added_replicas"][0]["host"] == "a"


def test_machines_adopt_customer_hosts_and_status_names_differences(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    edge.run_command("down")
    arguments = ("up", *edge.up_arguments, "--customer-hosts", 4)
    assert "run `down` on all machines" in edge.read_error(*arguments)
    with pause_launchers(hosts[name] for name in "abc"):
        run_without_waiting(edge, *arguments)
    node_count = edge.get_status()["node_count"]
    wait_until(lambda: "host edge has --customer-hosts 4" in str(hosts["a"].get_status()))
    for name in "abc":
        hosts[name].run_command("down")
        assert hosts[name].start_cluster()["node_count"] == node_count
    with make_joining_host(hosts["a"]) as added:
        assert added.start_cluster()["node_count"] == node_count + 1  # Its API agent.
    wait_until(lambda: not edge.get_status()["host_differences"])
    (hosts["a"].directory / "cluster/network.bin.new").mkdir()
    edge.run_command("apply", "--retire", "cell:town")
    wait_until(lambda: "host a has not applied the current network" in str(edge.get_status()))


def test_join_with_a_fast_clock_blocks_no_change(make_hosts, tmp_path, monkeypatch):
    library = tmp_path / "fast_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAST_CLOCK_SOURCE,
                   text=True, check=True)
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    with make_joining_host(hosts["a"]) as added, monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(library))
        added.run_program("up", "--state", added.directory, *added.up_arguments, "--timeout-s", 0,
                          expected_statuses=(0, 3))
    wait_until(lambda: "add_host" in (hosts["edge"].directory / "logs/launcher.log").read_text())
    hosts["edge"].run_command("retire-host", "d")
