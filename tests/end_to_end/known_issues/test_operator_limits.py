"""Restores, restarts and drains that lack information or capacity."""

import fcntl
import subprocess
import time

from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import Cluster, start_hosts, write_scenario
from layout_recovery import list_replica_names, recover_empty_machines, run_without_waiting
from process_cluster import wait_until

# Each machine has its own abstract Unix sockets.
OTHER_MACHINE_SOURCE = """
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/socket.h>
#include <unistd.h>
int bind(int descriptor, const struct sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_UNIX && !((const struct sockaddr_un*)address)->sun_path[0]) return 0;
  return syscall(SYS_bind, descriptor, address, size);
}
"""


@mark_known_issue("a restored cluster does not detect its original", strict=True)
def test_only_one_copy_of_a_cluster_serves(program, tmp_path, monkeypatch):
    library = tmp_path / "other_machine.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"],
                   input=OTHER_MACHINE_SOURCE, text=True, check=True)
    with (Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as original,
          Cluster(program, tmp_path / "restored") as restored):
        original.start_cluster()
        original.run_command("backup", "--output", tmp_path / "backup")
        restored.run_command("restore", tmp_path / "backup")
        monkeypatch.setenv("LD_PRELOAD", str(library))
        result = restored.run_program("up", "--state", restored.directory,
                                      expected_statuses=(0, 2, 3))
        assert_promise(result.returncode != 0 or not original.get_status()["serving"],
                       "both copies serve")


@mark_known_issue("an election after a restart of all replicas needs each of them", strict=True)
def test_region_restarts_while_the_disk_of_one_replica_hangs(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.run_command("down")
        with open(cluster.directory / "replicas.lock", "r+b") as locks:
            # A process that waits for its disk keeps its lock.
            fcntl.lockf(locks, fcntl.LOCK_EX, 1, 2)
            run_without_waiting(cluster, "up")
            assert_promise(poll_condition(lambda: cluster.get_region()["leader"], 4),
                           cluster.get_region())


@mark_known_issue("a machine that restarts does not start a removed replica that still counts")
def test_recovered_region_survives_a_restart_during_a_repeated_move(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    for name in ("edge", "b"):
        hosts[name].run_command("down")
    hosts["c"].run_command("move", "0.1", "--to", "c")
    recover_empty_machines(hosts, "ab")
    with open(hosts["c"].directory / "replicas.lock", "r+b") as locks:
        # The move cannot complete until the replicas of c start.
        fcntl.lockf(locks, fcntl.LOCK_EX, 2, 2)
        run_without_waiting(hosts["c"], "up", *hosts["c"].up_arguments)
        wait_until(lambda: "controller:0.3" in list_replica_names(hosts["b"]))
        hosts["b"].run_command("down")
        run_without_waiting(hosts["b"], "up", *hosts["b"].up_arguments)
    assert_promise(poll_condition(lambda: hosts["a"].get_region()["voting_count"] == 3, 8),
                   hosts["a"].get_region())


@mark_known_issue("`drain` neither completes nor refuses if a full area needs the node")
def test_drain_in_a_full_area_completes_or_is_refused(program, tmp_path):
    scenario = write_scenario(tmp_path)
    cells = ('{ name = "p", lat_deg = 60, lon_deg = 10 }, '
             '{ name = "q", lat_deg = 60, lon_deg = 10.05 }')
    scenario.write_text(
        scenario.read_text().replace("ground_cells = [", f"ground_cells = [{cells}, "))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        states = client.create_terminals([{"lat_deg": 60, "lon_deg": 10}] * 40)
        client.update_terminals([{"user": state.user, "admission": {"min_rate_bps": 20_000_000}}
                                 for state in states])
        client.wait_for_answers(timeout_s=60)
        result = cluster.run_program("drain", "--state", cluster.directory, "cell:p",
                                     "--timeout-s", 4, expected_statuses=(0, 2, 3))
        assert_promise(result.returncode != 3, result.stderr)
