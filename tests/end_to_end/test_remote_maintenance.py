"""`drain`, `restart` and `replace` for the nodes of other machines."""

import fcntl
import signal
import subprocess

from process_cluster import TIMEOUT_S, find_node_processes, wait_until


def list_drained_nodes(host):
    return sorted(host.get_status()["nodes_draining"])


def test_one_command_maintains_the_nodes_of_all_machines(serving_hosts):
    hosts = serving_hosts
    edge = hosts["edge"]
    replicas = ["controller:0.0", "controller:0.1", "controller:0.2"]

    def list_pids():
        return {find_node_processes(hosts[name].directory)[f"controller-{index}"]
                for index, name in enumerate("abc")}

    for command, verb in (("restart", "restarted"), ("replace", "replaced")):
        old_pids = list_pids()
        assert edge.run_command(command, "controller:*") == {verb: replicas}
        assert not old_pids & list_pids()
    assert list_drained_nodes(edge) == []

    assert hosts["a"].run_command("drain", "satellite:40", "gateway:b") == {
        "drained": ["gateway:b", "satellite:40"]}
    # The second replica is needed for the quorum, so the first one's drain is undone too.
    assert "would lose its quorum" in edge.read_error(
        "drain", "gateway:b", "controller:0.1", "controller:0.2", "--timeout-s", 4,
        expected_status=3)
    assert list_drained_nodes(edge) == ["gateway:b", "satellite:40"]
    hosts["c"].run_command("drain", "--undo", "*")
    assert list_drained_nodes(edge) == []

    with open(hosts["b"].directory / "operation.lock", "w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        error = edge.read_error("restart", "gateway:b")
    assert "host b: " in error and "another operation is in progress" in error
    with open(hosts["b"].directory / "operation.lock", "w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        error = edge.read_error("restart", "controller:0.0", "gateway:b", expected_status=3)
    assert "some nodes have already restarted" in error

    # The second replica is needed for the quorum, so this command waits.
    with subprocess.Popen([edge.program, "drain", "--state", edge.directory,
                           "controller:0.1", "controller:0.2"]) as command:
        wait_until(lambda: list_drained_nodes(edge) == replicas[1:])
        command.terminate()
        assert command.wait(TIMEOUT_S) == -signal.SIGTERM
    assert list_drained_nodes(edge) == []
    edge.run_command("drain", "--undo", "controller:0.2")

    hosts["a"].run_command("down")
    result = edge.run_command("restart", "gateway:a", "gateway:b", expected_statuses=(3,))
    assert result["restarted"] == ["gateway:b"] and list(result["unreachable_hosts"]) == ["a"]
    edge.check_safety(*(hosts[name].directory for name in "abc"))
