"""Layout changes that a machine misses."""

import contextlib
import os
import signal
import time

from lasting_cluster import start_hosts
from layout_recovery import list_replica_names, recover_empty_machines
from process_cluster import wait_until


@contextlib.contextmanager
def pause_launcher(host):
    launcher_pid = host.get_status()["launcher_pid"]
    os.kill(launcher_pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(launcher_pid, signal.SIGCONT)


def test_split_waits_for_the_nodes_of_a_paused_launcher(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge, core = hosts["edge"], hosts["a"]
    edge.up_arguments += ("--bundle-bytes", 0)
    start_hosts(hosts)
    with pause_launcher(edge):
        # On a slow machine, the launcher counts as silent before the split starts.
        result = core.run_program("split", "--state", core.directory, "--region", 0,
                                  "--timeout-s", 20, expected_statuses=(2, 3))
        regions = core.get_status()["regions"]
        assert not any(region["user_count"] for region in regions[1:]), regions
        assert "host edge does not answer" in core.read_error("split", "--region", 0)
    if result.returncode == 2:
        wait_until(lambda: not core.get_status()["nodes_down"])
        core.run_command("split", "--region", 0)
    wait_until(lambda: any(region["user_count"] for region in core.get_status()["regions"][1:]))
    edge.wait_until_healthy()


def test_layout_survives_a_recovery_of_region_0_on_a_running_machine(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    hosts["edge"].run_command("move", "0.0", "--to", "a")
    recover_empty_machines(hosts, "abc")
    hosts["a"].run_command("move", "0.1", "--to", "b")
    expected_names = ["controller:0.2", "controller:0.3", "controller:0.4"]
    for host in hosts.values():
        wait_until(lambda: sorted(list_replica_names(host)) == expected_names)
        wait_until(lambda: not host.get_status()["host_differences"])
