"""Updates and starts that meet a full disk."""

import resource
import time

from lasting_cluster import SATELLITE_COUNT, start_hosts, write_ring
from process_cluster import find_node_processes, wait_until


def set_disk_full(pid, is_full):
    resource.prlimit(pid, resource.RLIMIT_FSIZE,
                     (0 if is_full else resource.RLIM_INFINITY, resource.RLIM_INFINITY))


def apply_on_all_hosts(hosts, *arguments):
    """Expects a failed write on `edge`. Returns the time of the update."""
    epoch = hosts["edge"].get_status()["epoch"] + 400
    arguments = ("apply", "--epoch", epoch, *arguments)
    for name in "abc":
        hosts[name].run_command(*arguments)
    assert "is in force but not" in hosts["edge"].read_error(*arguments, expected_status=3)
    return epoch / 10


def test_apply_on_several_machines_is_on_time_after_a_failed_write(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    (edge.directory / "cluster/config.bin.new").mkdir()
    apply_on_all_hosts(hosts, "--retire", "satellite:40", "--add-satellites", "--elements",
                       write_ring(tmp_path / "launch.csv", satellite_count=SATELLITE_COUNT + 1))
    assert {"access-node-39", f"access-node-{SATELLITE_COUNT + 1}"} <= set(
        find_node_processes(edge.directory))
    edge.wait_until_healthy()


def test_apply_on_several_machines_replaces_all_access_nodes_on_a_full_disk(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    launcher_pid = edge.get_status()["launcher_pid"]
    set_disk_full(launcher_pid, True)
    apply_on_all_hosts(hosts, "--retire", "cell:town")
    time_s = apply_on_all_hosts(hosts, "--retire", "satellite:*", "--add-satellites", "--elements",
                                write_ring(tmp_path / "launch.csv", 3))
    edge.crash_node("terminal-host-0")
    edge.wait_until_time(time_s)
    wait_until(lambda: "access-node-0" not in find_node_processes(edge.directory))
    edge.wait_until_healthy()
    edge.run_command("restart", "satellite:40")

    set_disk_full(launcher_pid, False)
    wait_until(lambda: "stored the network" in (edge.directory / "logs/launcher.log").read_text())
    edge.crash_launcher()
    edge.wait_until_healthy()
    assert edge.get_status()["host_differences"] == []
