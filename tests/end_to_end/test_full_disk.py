"""Updates and starts that meet a full disk."""

import resource
import subprocess
import time

import pytest

from lasting_cluster import SATELLITE_COUNT, Cluster, start_hosts, write_ring, write_scenario
from process_cluster import find_node_processes, wait_until


def set_disk_full(pid, is_full):
    resource.prlimit(pid, resource.RLIMIT_FSIZE,
                     (0 if is_full else resource.RLIM_INFINITY, resource.RLIM_INFINITY))


def start_on_full_disk(cluster, *arguments):
    return subprocess.Popen(
        [cluster.program, "up", *cluster.up_arguments, "--state", cluster.directory, *arguments],
        stderr=subprocess.PIPE, text=True, preexec_fn=lambda: set_disk_full(0, True))


def test_up_continues_once_the_disk_has_space(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.run_command("down")
        with start_on_full_disk(cluster, "--foreground") as launcher:
            try:
                assert any("waiting for disk space" in line for line in launcher.stderr)
                with pytest.raises(subprocess.TimeoutExpired):
                    launcher.wait(5)
                set_disk_full(launcher.pid, False)
                assert any("dashboard" in line for line in launcher.stderr)
                cluster.wait_until_healthy()
            finally:
                launcher.terminate()


def test_first_up_can_be_repeated_after_a_full_disk(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        with start_on_full_disk(cluster, "--timeout-s", "1") as command:
            assert "the launcher waits for disk space" in command.communicate()[1]
        assert cluster.run_command("down")["was_running"]
        cluster.start_cluster()
        cluster.wait_until_healthy()


def test_down_ends_an_up_that_waits_for_disk_space(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.run_command("down")
        with start_on_full_disk(cluster, "--timeout-s", "1") as command:
            assert "the launcher waits for disk space" in command.communicate()[1]
        assert command.returncode == 3
        assert cluster.run_command("down")["was_running"]
        assert not cluster.run_command("down")["was_running"]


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


def test_up_accepts_a_file_with_a_skipped_record_after_apply_on_a_full_disk(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    launcher_pid = edge.get_status()["launcher_pid"]
    set_disk_full(launcher_pid, True)
    apply_on_all_hosts(hosts, "--elements",
                       write_ring(tmp_path / "ring.csv", 0.02, SATELLITE_COUNT + 1))
    set_disk_full(launcher_pid, False)
    wait_until(lambda: "stored the network" in (edge.directory / "logs/launcher.log").read_text())
    edge.run_command("down")
    assert edge.start_cluster()["serving"]


def test_machine_that_stops_before_it_can_store_an_apply_gets_it_from_another(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    set_disk_full(edge.get_status()["launcher_pid"], True)
    apply_on_all_hosts(hosts, "--add-satellites", "--elements",
                       write_ring(tmp_path / "launch.csv", 0.02, SATELLITE_COUNT + 1))
    edge.crash_launcher()
    assert f"access-node-{SATELLITE_COUNT + 1}" in find_node_processes(edge.directory)
    edge.wait_until_healthy()
    assert edge.get_status()["host_differences"] == []
