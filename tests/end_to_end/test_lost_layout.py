"""A machine keeps layout changes that a recovery of the registry has lost and replaced."""

import os
import signal
import time

from lasting_cluster import Cluster, start_hosts, write_scenario
from layout_recovery import list_replica_names, recover_empty_machines, run_without_waiting
from process_cluster import wait_until


def wait_for_equal_layouts(hosts, expected_names):
    def has_layout(host):
        # The launcher does not answer while it restarts.
        result = host.run_program("status", "--state", host.directory,
                                  expected_statuses=(0, 1, 2, 3))
        return result.returncode == 0 and "Differences" not in result.stdout

    wait_until(lambda: all(map(has_layout, hosts.values())))
    for host in hosts.values():
        host.wait_until_healthy()
        assert list_replica_names(host) == expected_names
        wait_until(lambda: host.get_status()["registry"]["voting_count"] == 3)


def test_layouts_converge_after_a_recovery_of_region_0(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    hosts["edge"].run_command("down")
    hosts["c"].run_command("move", "0.0", "--to", "a")
    # Only c keeps the move, and it is down until another change has taken the move's index.
    recover_empty_machines(hosts, "ab")
    hosts["a"].run_command("move", "0.1", "--to", "b")
    run_without_waiting(hosts["c"], "up", *hosts["c"].up_arguments)
    wait_for_equal_layouts(hosts, ["controller:0.0", "controller:0.2", "controller:0.3"])


def test_returning_machine_with_a_lost_move_keeps_the_recovered_region_working(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    for name in ("edge", "b"):
        hosts[name].run_command("down")
    # Only c keeps the move, which removes a replica that the recovered group then relies on.
    hosts["c"].run_command("move", "0.1", "--to", "c")
    recover_empty_machines(hosts, "ab")
    run_without_waiting(hosts["c"], "up", *hosts["c"].up_arguments)
    wait_for_equal_layouts(hosts, ["controller:0.0", "controller:0.2", "controller:0.3"])


def test_running_machine_discards_a_lost_split_and_its_replicas(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    edge, stale = hosts["edge"], hosts["c"]
    scenario_path = edge.directory / "scenario.bin"
    first_scenario = scenario_path.read_bytes()
    stale.run_command("move", "0.2", "--to", "c")
    stale.run_command("split", "--region", 0)
    edge.run_command("down")
    # The terminals of edge keep region 1.
    scenario_path.write_bytes(first_scenario)
    recover_empty_machines(hosts, "ab")
    hosts["a"].run_command("move", "0.1", "--to", "b")

    # c has more changes than the others, and starts its nodes before any of them answers.
    pids = [hosts[name].get_status()["launcher_pid"] for name in ("edge", "a", "b")]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        run_without_waiting(stale, "up", *stale.up_arguments)
        (tmp_path / "ring.csv").unlink()  # The restart must not need the input files.
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    wait_until(lambda: list(stale.directory.glob("data/controller-3.before-epoch-*/raft.log")))
    wait_for_equal_layouts(hosts, ["controller:0.0", "controller:0.2", "controller:0.3"])
    assert len(stale.get_status()["regions"]) == 1


def test_recovery_of_only_region_0_keeps_a_move_that_its_logs_have_lost(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        log_path = cluster.directory / "data/controller-0/raft.log"
        log_before_move = log_path.read_bytes()
        cluster.run_command("move", "0.2")
        cluster.run_command("fault", "kill", "controller:0.0")
        log_path.write_bytes(log_before_move)
        cluster.run_command("fault", "kill", "controller:0.1", "controller:0.3", "disk=empty")
        cluster.run_command("fault", "heal", "controller:*")
        wait_until(lambda: not cluster.get_status()["nodes_down"])
        cluster.run_command("recover", "--region", 0, "--accept-data-loss")
        wait_for_equal_layouts({"": cluster},
                               ["controller:0.0", "controller:0.1", "controller:0.3"])
        cluster.run_command("move", "0.3")
