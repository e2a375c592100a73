"""Recovers region 0 and the registry on machines that have lost their state directories."""

import contextlib
import os
import shutil
import signal

from process_cluster import wait_until


def run_without_waiting(host, name, *arguments):
    host.run_program(name, "--state", host.directory, *arguments, "--timeout-s", 0,
                     expected_statuses=(0, 2, 3))


@contextlib.contextmanager
def pause_launchers(hosts):
    pids = [host.get_status()["launcher_pid"] for host in hosts]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def list_replica_names(host):
    return [replica["name"] for replica in host.get_region()["replicas"]]


def recover_groups(hosts, names):
    for group in (["--region", 0], ["--registry"]):
        for name in names:
            run_without_waiting(hosts[name], "recover", *group, "--accept-data-loss")
    wait_until(lambda: hosts["a"].get_region()["leader"]
               and hosts["a"].get_status()["registry"]["leader"])


def recover_empty_machines(hosts, names):
    """Stops all `hosts`, and starts `edge` and, with empty directories, those in `names`."""
    for host in hosts.values():
        host.run_program("down", "--state", host.directory, expected_statuses=(0, 2))
    for name in names:
        shutil.rmtree(hosts[name].directory)
    # Only a terminal host can confirm the clocks of restarted machines.
    for name in [*names, "edge"]:
        run_without_waiting(hosts[name], "up", *hosts[name].up_arguments)

    def is_ready(name):
        status = hosts[name].get_status()
        replicas = status["regions"][0]["replicas"]
        return (list_replica_names(hosts[name]) == list_replica_names(hosts["edge"])
                and sum(each["name"] not in status["nodes_down"] for each in replicas) == len(names)
                and not status["nodes_with_unconfirmed_clock"])

    wait_until(lambda: all(map(is_ready, names)))
    recover_groups(hosts, names)
