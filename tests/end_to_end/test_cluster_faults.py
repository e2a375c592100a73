"""`fault`, `status` and the API of one machine cover the nodes of all machines."""

import os
import signal

import pytest

import skylease
from process_cluster import wait_until


def list_faults(host):
    return {(fault["action"], fault["node"]) for fault in host.get_status()["faults"]}


def test_faults_start_and_end_on_other_machines(serving_hosts):
    hosts = serving_hosts
    edge, host_a = hosts["edge"], hosts["a"]
    result = edge.run_command("fault", "pause", "gateway:a", "gateway:b", "name=gateways")
    assert result["targets"] == ["gateway:a", "gateway:b"]
    assert hosts["c"].get_status()["nodes_down"] == ["gateway:a", "gateway:b"]
    assert hosts["c"].run_command("fault", "heal", "fault:gateways")["healed"] == result["targets"]
    edge.wait_until_healthy()

    leader = edge.get_region()["leader"]
    edge.run_command("fault", "kill", "leader:town", "at_s=1")
    wait_until(lambda: list_faults(edge))
    assert list_faults(host_a) == {("kill", leader)}
    edge.run_command("fault", "heal", "controller:*")
    edge.wait_until_healthy()

    assert host_a.connect_client().inject_fault("kill", "satellite:40", 1.5) == ["satellite:40"]
    assert list_faults(edge) == {("kill", "satellite:40")}
    listing = hosts["b"].connect_client().transport.send_request("GET", "/v1/faults")
    nodes = [fault["node"] for fault in listing["faults"]]
    assert sorted(nodes[:2]) + nodes[2:] == ["gateway:a", "gateway:b", leader, "satellite:40"]
    edge.wait_until_healthy()
    edge.check_safety(*(hosts[name].directory for name in "abc"))


def test_cut_of_a_machine_includes_its_terminal_hosts(serving_hosts):
    hosts = serving_hosts
    client = hosts["edge"].connect_client()
    path = f"/v1/terminals/{client.create_terminal(0, 10).user}"
    targets = hosts["a"].run_command("fault", "cut", "host:edge")["targets"]
    assert "terminal_host:0" in targets
    # The agent reaches its machine's terminal host, which loses its read lease.
    wait_until(lambda: client.transport.send_request("GET", path).get("is_stale"))
    assert hosts["b"].run_command("fault", "heal", "host:edge")["healed"] == targets
    wait_until(lambda: not client.transport.send_request("GET", path).get("is_stale"))
    hosts["edge"].wait_until_healthy()
    hosts["edge"].check_safety(*(hosts[name].directory for name in "abc"))


def test_unreachable_machine_is_named_and_gets_no_late_fault(serving_hosts):
    hosts = serving_hosts
    edge = hosts["edge"]
    client = edge.connect_client()
    launcher_pid = hosts["b"].get_status()["launcher_pid"]
    os.kill(launcher_pid, signal.SIGSTOP)
    try:
        result = edge.run_command("fault", "cut", "gateway:a", "gateway:b", expected_statuses=(3,))
        assert result["targets"] == ["gateway:a"] and list(result["unreachable_hosts"]) == ["b"]
        assert edge.get_status()["hosts_down"] == ["b"]
        assert client.transport.send_request("GET", "/v1/status")["down_hosts"] == ["b"]
        listing = client.transport.send_request("GET", "/v1/faults")
        assert list(listing["unreachable_hosts"]) == ["b"]
        with pytest.raises(skylease.ApiError, match="503: host b: cannot reach"):
            client.inject_fault("kill", "gateway:b", 60)
    finally:
        os.kill(launcher_pid, signal.SIGCONT)
    wait_until(lambda: not edge.get_status()["hosts_down"])
    assert list_faults(edge) == {("cut", "gateway:a")}
