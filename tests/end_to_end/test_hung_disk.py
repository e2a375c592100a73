"""A launcher keeps working while a disk operation or the exit of a node does not complete."""

import fcntl
import json
import os
import signal
import socket
import subprocess
import time

import pytest

from hung_disks import block_exit, block_writes
from lasting_cluster import SUBNET, USER_COUNT, Cluster, start_hosts, write_scenario
from process_cluster import find_node_processes, wait_until

# The sync of a directory hangs while that has an entry "hang", and takes 3 s with an entry "slow".
SLOW_SYNC_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
  while (faccessat(descriptor, "hang", F_OK, 0) == 0) usleep(10000);
  if (faccessat(descriptor, "slow", F_OK, 0) == 0) sleep(3);
  return syscall(SYS_fsync, descriptor);
}
"""


@pytest.fixture
def cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as started:
        started.start_cluster()
        started.wait_until_healthy()
        yield started


def start_command(cluster, name, *arguments):
    return subprocess.Popen([cluster.program, name, "--state", cluster.directory, *arguments])


def wait_for_log(cluster, text):
    wait_until(lambda: text in (cluster.directory / "logs/launcher.log").read_text())


def check_launcher_works(cluster):
    assert cluster.get_status()["launcher_pid"]
    wait_until(lambda: cluster.connect_client().get_status().admitted_users == USER_COUNT)
    old_pid = find_node_processes(cluster.directory)["gateway-2"]
    os.kill(old_pid, signal.SIGKILL)
    wait_until(
        lambda: find_node_processes(cluster.directory).get("gateway-2") not in (None, old_pid))
    cluster.run_command("fault", "pause", "satellite:40", "duration_s=0.1")


def test_launcher_works_while_storing_the_scenario_hangs(cluster):
    with block_writes(cluster.directory / ".replacement"):
        command = start_command(cluster, "move", "0.2")
        wait_for_log(cluster, "layout change")
        check_launcher_works(cluster)
    assert command.wait() == 0
    cluster.wait_until_healthy()


def test_restart_kills_no_node_while_the_state_disk_hangs(cluster):
    old_pid = find_node_processes(cluster.directory)["access-node-39"]
    with block_writes(cluster.directory / "cluster/config.bin.new"):
        commands = [start_command(cluster, "rotate-keys")]
        wait_until(lambda: cluster.get_status()["rotating_keys"])
        commands.append(start_command(cluster, "restart", "satellite:40"))
        wait_until(lambda: cluster.get_status()["nodes_draining"] or commands[1].poll() is not None)
        cluster.wait_until_time(cluster.get_status()["time_s"] + 3)
        assert find_node_processes(cluster.directory)["access-node-39"] == old_pid
    assert [command.wait() for command in commands] == [0, 0]


def test_replace_that_times_out_on_a_hung_state_disk_has_no_effect(cluster):
    marker_path = cluster.directory / "data/controller-2/marker"
    marker_path.touch()
    cluster.run_command("fault", "kill", "controller:0.2")
    with block_writes(cluster.directory / "cluster/config.bin.new"):
        rotation = start_command(cluster, "rotate-keys")
        wait_until(lambda: cluster.get_status()["rotating_keys"])
        command = start_command(cluster, "replace", "controller:0.2", "--timeout-s", "3")
        assert command.wait(timeout=30) in (2, 3)
    assert rotation.wait() == 0
    cluster.run_command("restart", "controller:0.2")
    assert marker_path.exists()


def test_replace_that_times_out_on_a_hung_replica_disk_has_no_effect(cluster):
    marker_path = cluster.directory / "data/controller-2/marker"
    marker_path.touch()
    with block_exit(find_node_processes(cluster.directory)["controller-2"]):
        assert "controller:0.2 does not respond" in cluster.read_error(
            "replace", "controller:0.2", "--timeout-s", 3, expected_status=3)
        cluster.run_command("fault", "kill", "controller:0.1", "duration_s=0", "disk=empty")
    cluster.wait_until_healthy()
    assert marker_path.exists()
    cluster.run_command("down")
    faults = [fault for path in cluster.directory.glob("segments/*/run.json")
              for fault in json.loads(path.read_text())["faults"]]
    assert {fault["node_name"] for fault in faults if "empties_disk" in fault} == {"controller:0.1"}


def test_replace_keeps_the_old_log_until_the_replica_votes(cluster):
    def list_old_logs():
        return list(cluster.directory.glob("data/controller-2/raft.log.replaced-*"))

    cluster.run_command("fault", "kill", "controller:0.2")
    cluster.run_command("fault", "cut", "controller:0.2")
    old_log = (cluster.directory / "data/controller-2/raft.log").read_bytes()
    cluster.read_error("replace", "controller:0.2", "--timeout-s", 3, expected_status=3)
    assert any(path.read_bytes().startswith(old_log) for path in list_old_logs())
    cluster.run_command("fault", "heal", "controller:0.2")
    cluster.run_command("replace", "controller:0.2")
    wait_until(lambda: not list_old_logs())


def test_each_restart_probes_the_state_disk(program, tmp_path, monkeypatch):
    library = tmp_path / "slow_sync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"],
                   input=SLOW_SYNC_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.run_command("fault", "kill", "gateway:b", "gateway:c")

        def try_restart():
            """A request that expires on a busy machine would leave its probe to the next one."""
            cluster.run_program("restart", "--state", cluster.directory, "gateway:b",
                                "--timeout-s", 0, expected_statuses=(0, 3))
            return "gateway-1" in find_node_processes(cluster.directory)

        wait_until(try_restart)
        marker_path = cluster.directory / "hang"
        marker_path.touch()
        try:
            cluster.run_program("restart", "--state", cluster.directory, "gateway:c",
                                "--timeout-s", 1, expected_statuses=(0, 3))
            assert "gateway-2" not in find_node_processes(cluster.directory)
        finally:
            marker_path.rename(marker_path.with_name("slow"))
        cluster.run_command("restart", "gateway:b", "gateway:c")
        marker_path.with_name("slow").unlink()


def test_apply_is_on_time_while_a_write_hangs(cluster):
    path = cluster.directory / "cluster/network.bin.new"
    os.mkfifo(path)
    epoch = cluster.get_status()["epoch"] + 250
    command = start_command(cluster, "apply", "--retire", "satellite:40", "--epoch", str(epoch))
    wait_until(lambda: "access-node-39" not in find_node_processes(cluster.directory))
    # The write succeeds, and the launcher then renames a valid file.
    fifo_path = path.rename(path.with_name("fifo"))
    path.write_bytes(path.with_suffix("").read_bytes())
    with open(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as fifo:
        os.set_blocking(fifo.fileno(), True)
        fifo.read()
    assert command.wait() == 0  # It would fail if the nodes had reloaded less than 13 s ahead.
    stored = json.loads((cluster.directory / "scenario.bin").read_bytes())
    assert stored["satellites"][39]["lifetime"]["end_epoch"] == epoch


def test_launcher_works_while_opening_the_log_of_a_node_hangs(cluster):
    with block_writes(cluster.directory / "logs/gateway-1.log"):
        cluster.run_command("fault", "kill", "gateway:b", "duration_s=0")
        check_launcher_works(cluster)
        wait_until(lambda: not cluster.get_status()["nodes_down"])


def test_launcher_works_while_a_killed_replica_does_not_exit(cluster):
    old_pid = find_node_processes(cluster.directory)["controller-2"]
    marker_path = cluster.directory / "data/controller-2/marker"
    marker_path.touch()
    with block_exit(old_pid):
        cluster.run_command("fault", "kill", "controller:0.2", "duration_s=0", "disk=empty")
        check_launcher_works(cluster)
        assert marker_path.exists()
        assert find_node_processes(cluster.directory).get("controller-2") in (None, old_pid)
    cluster.wait_until_healthy()
    assert not marker_path.exists()


def test_down_ends_while_a_killed_replica_does_not_exit(cluster):
    with block_exit(find_node_processes(cluster.directory)["controller-2"]):
        cluster.run_command("fault", "kill", "controller:0.2", "duration_s=0")
        cluster.run_command("down")
        cluster.start_cluster()
    cluster.wait_until_healthy()


def test_up_serves_while_the_previous_process_of_a_replica_does_not_exit(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    host = hosts["c"]
    log_path = host.directory / "data/controller-2/raft.log"
    with (open(host.directory / "replicas.lock", "r+b") as locks,
          socket.socket(type=socket.SOCK_DGRAM) as replica_socket):
        with pytest.raises(BlockingIOError):
            fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2)
        host.run_command("down")
        # A process that waits for its disk keeps its lock and its port.
        fcntl.lockf(locks, fcntl.LOCK_EX, 1, 2)
        replica_socket.bind((f"{SUBNET}.14", 10_001))
        log = log_path.read_bytes()
        assert "controller:0.2" in host.start_cluster()["nodes_down"]
        host.run_command("fault", "kill", "controller:0.2", "duration_s=0", "disk=empty")
        time.sleep(0.5)
        assert log_path.read_bytes() == log
        locks.close()
        time.sleep(0.5)
    hosts["edge"].wait_until_healthy()
    assert "exited" not in (host.directory / "logs/launcher.log").read_text()


def test_other_machines_see_the_nodes_during_a_drain_on_a_hung_disk(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    host = hosts["c"]
    with block_writes(host.directory / "cluster/.replacement", is_periodic=True):
        seen_count = 0
        for _ in range(3):
            command = start_command(host, "drain", "--undo", "gateway:c")
            time.sleep(0.3)
            seen_count += "gateway:c" not in hosts["edge"].get_status()["nodes_down"]
            assert command.wait() == 0
    assert seen_count > 0  # On busy CPUs, a single query can time out.


def test_replace_reports_a_disk_that_it_cannot_erase(cluster):
    path = cluster.directory / "data/controller-2"
    cluster.run_command("fault", "kill", "controller:0.2")
    path.rename(path.with_suffix(".old"))
    path.symlink_to(path)
    assert "cannot change the disk of controller:0.2" in cluster.read_error(
        "replace", "controller:0.2", expected_status=3)
