"""Layout changes that a machine misses."""

import os
import shutil
import signal
import time

from expected_failure import assert_promise, mark_known_issue
from lasting_cluster import start_hosts
from process_cluster import wait_until


@mark_known_issue("a split takes effect while a paused launcher's nodes do not know it")
def test_split_waits_for_the_nodes_of_a_paused_launcher(make_hosts):
    hosts = make_hosts(time.time() + 8)
    for host in hosts.values():
        host.up_arguments += ("--bundle-bytes", 0)
    start_hosts(hosts)
    launcher_pid = hosts["edge"].get_status()["launcher_pid"]
    os.kill(launcher_pid, signal.SIGSTOP)
    try:
        hosts["a"].run_program("split", "--state", hosts["a"].directory, "--region", 0,
                               "--timeout-s", 20, expected_statuses=(0, 2, 3))
        regions = hosts["a"].get_status()["regions"]
    finally:
        os.kill(launcher_pid, signal.SIGCONT)
    assert_promise(not any(region["user_count"] for region in regions[1:]), regions)


@mark_known_issue("machines keep different layouts after a recovery of region 0")
def test_layouts_converge_after_a_recovery_of_region_0(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge, *controller_hosts = hosts.values()

    def run_without_waiting(host, name, *arguments):
        host.run_program(name, "--state", host.directory, *arguments, "--timeout-s", 0,
                         expected_statuses=(0, 2, 3))

    start_hosts(hosts)
    edge.run_command("move", "0.0", "--to", "a")
    for host in hosts.values():
        host.run_command("down")
    for host in controller_hosts:
        shutil.rmtree(host.directory)
        run_without_waiting(host, "up", *host.up_arguments)
    # Only a terminal host can confirm the clocks of restarted machines.
    run_without_waiting(edge, "up", *edge.up_arguments)
    wait_until(lambda: not edge.get_status()["nodes_down"]
               and not edge.get_status()["nodes_with_unconfirmed_clock"])
    edge.run_command("down")
    for host in controller_hosts:
        run_without_waiting(host, "recover", "--region", 0, "--accept-data-loss")
    wait_until(lambda: hosts["a"].get_region()["leader"])
    hosts["a"].run_command("move", "0.1", "--to", "b")
    run_without_waiting(edge, "up", *edge.up_arguments)
    time.sleep(5)
    names = [[replica["name"] for replica in host.get_region()["replicas"]]
             for host in (edge, hosts["a"])]
    assert_promise(names[0] == names[1], names)
