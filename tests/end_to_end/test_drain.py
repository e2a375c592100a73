"""`drain` returns only when the cluster can do without the node."""

import contextlib
import os
import signal
import time

from lasting_cluster import REPLICAS, Cluster, make_joining_host, start_hosts, write_scenario
from process_cluster import find_node_processes, start_process, wait_until


def test_drain_waits_while_the_quorum_needs_the_replica(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        leader = cluster.get_region()["leader"]
        stopped, remaining = (name for name in REPLICAS if name != leader)
        cluster.run_command("fault", "kill", stopped)
        error = cluster.read_error("drain", remaining, "--timeout-s", 3, expected_status=3)
        assert "would lose its quorum" in error
        assert cluster.get_status()["nodes_draining"] == []
        cluster.run_command("fault", "heal", stopped)
        cluster.run_command("drain", remaining)
        assert cluster.get_region()["voting_count"] == len(REPLICAS)


def test_drain_does_not_rely_on_drained_replicas(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        leader = cluster.get_region()["leader"]
        first, second = (name for name in REPLICAS if name != leader)
        cluster.read_error("drain", first, second, "--timeout-s", 3, expected_status=3)
        assert cluster.get_status()["nodes_draining"] == []
        cluster.run_command("drain", first)
        cluster.read_error("drain", second, "--timeout-s", 3, expected_status=3)
        assert cluster.get_status()["nodes_draining"] == [first]
        # A restart ends before the command does, so the drained replica's vote is enough.
        cluster.run_command("restart", second)


def test_drain_of_a_killed_replica_does_not_rely_on_drained_replicas(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.run_command("drain", "controller:0.1")
        cluster.run_command("fault", "kill", "controller:0.2")
        assert "would lose its quorum" in cluster.read_error(
            "drain", "controller:0.2", "--timeout-s", 1, expected_status=3)
        cluster.run_command("drain", "--undo", "controller:0.1")
        cluster.run_command("drain", "controller:0.2")


def test_restart_starts_a_hung_replica_while_another_is_down(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        hung_pid = find_node_processes(cluster.directory)["controller-0"]
        cluster.run_command("fault", "kill", "controller:0.1")
        os.kill(hung_pid, signal.SIGSTOP)
        try:
            cluster.run_command("restart", "controller:*")
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(hung_pid, signal.SIGCONT)
        cluster.wait_until_healthy()


def test_drain_of_a_machine_with_only_its_agent_succeeds(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    with make_joining_host(hosts["a"]) as joined:
        joined.start_cluster()
        joined.run_command("retire-host", "d")
        assert joined.run_command("drain", "host:d") == {"drained": ["api_agent:4"]}
        assert joined.run_command("drain", "--undo", "host:d") == {"undrained": ["api_agent:4"]}
        assert "matches nothing" in joined.read_error("drain", "host:e")


def test_interrupted_restart_leaves_no_drain(program, tmp_path):
    def start_restart():
        """No other gateway runs, so the drain cannot complete."""
        cluster.run_command("fault", "kill", "gateway:b", "gateway:c")
        return start_process(program, "restart", "--state", cluster.directory, "gateway:a")

    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.run_command("drain", "satellite:40")
        with start_restart():
            wait_until(lambda: "gateway:a" in cluster.get_status()["nodes_draining"])
        wait_until(lambda: cluster.get_status()["nodes_draining"] == ["satellite:40"])
        with start_restart() as command:
            wait_until(lambda: "gateway:a" in cluster.get_status()["nodes_draining"])
            cluster.kill_launcher()
            assert command.wait() == 3  # It is no refusal.
        assert cluster.start_cluster()["nodes_draining"] == ["satellite:40"]


def test_node_with_one_alternative_is_drained(program, tmp_path):
    scenario = write_scenario(tmp_path)
    cells = ('{ name = "p", lat_deg = 60, lon_deg = 10 }, '
             '{ name = "q", lat_deg = 60, lon_deg = 10.05 }')
    scenario.write_text(
        scenario.read_text().replace("ground_cells = [", f"ground_cells = [{cells}, "))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        terminal = client.create_terminal(60, 10)
        client.update_terminals([{"user": terminal.user, "admission": {"min_rate_bps": 128_000}}])
        wait_until(lambda: len(terminal.get_state().links) == 2)
        assert cluster.run_command("drain", "cell:p")["drained"] == ["cell:p"]


def test_drain_does_not_rely_on_drained_gateways(program, tmp_path):
    scenario = write_scenario(tmp_path)
    scenario.write_text(scenario.read_text().replace("lon_deg = -2 ", "lon_deg = -40 "))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.run_command("drain", "gateway:a", "gateway:b")
        error = cluster.read_error("drain", "gateway:c", "--timeout-s", 4, expected_status=3)
        assert "still carries" in error
        assert cluster.get_status()["nodes_draining"] == ["gateway:a", "gateway:b"]
