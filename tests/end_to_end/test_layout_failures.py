"""Layout changes that are impossible, cannot be stored, or meet a machine that is down."""

import json
import os
import resource
import socket
import time

from lasting_cluster import SUBNET, Cluster, make_joining_host, start_hosts, write_scenario
from process_cluster import wait_until


def propose_unchecked_change(cluster, index, text):
    """Proposes `text` without the checks of its command. Returns the launcher's last response."""
    request = {"version": 1, "command": "propose_layout_change", "index": index, "change": text}
    descriptor = os.open(cluster.directory / "cluster/keys", os.O_RDONLY)
    responses = []

    def is_decided():
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(f"/proc/self/fd/{descriptor}/operator.socket")
            connection.sendall(json.dumps(request).encode())
            connection.shutdown(socket.SHUT_WR)
            responses.append(json.load(connection.makefile()))
            return responses[-1] != {"result": "pending"}

    wait_until(is_decided)
    os.close(descriptor)
    return responses[-1]


def list_replica_names(cluster):
    return [replica["name"] for replica in cluster.get_region()["replicas"]]


def test_impossible_change_is_not_committed_and_blocks_no_later_one(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path), "--no-http") as cluster:
        cluster.start_cluster()
        for action in ("split", "activate_region"):
            change = json.dumps({"action": action, "region": 7})
            assert "does not exist" in propose_unchecked_change(cluster, 0, change)["input_error"]
        cluster.run_command("down")
        cluster.start_cluster()
        cluster.run_command("move", "0.2")
        cluster.wait_until_healthy()


def test_move_waits_for_a_machine_that_cannot_write_and_then_continues(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    temporary_path = hosts["edge"].directory / "cluster/network.bin.new"
    temporary_path.mkdir()
    hosts["a"].read_error("move", "0.0", "--to", "a", "--timeout-s", 8, expected_status=3)
    assert "host edge has not applied" in hosts["a"].get_status()["host_differences"][0]
    assert "controller:0.0" in list_replica_names(hosts["a"])
    temporary_path.rmdir()
    wait_until(lambda: "controller:0.0" not in list_replica_names(hosts["edge"]))
    hosts["edge"].wait_until_healthy()


def test_retirement_ends_if_the_machine_of_the_leader_cannot_write(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    name = "abc"[int(edge.get_region()["leader"][-1])]
    with make_joining_host(hosts["a"], zone=name) as spare:
        spare.start_cluster()
        resource.prlimit(hosts[name].get_status()["launcher_pid"], resource.RLIMIT_FSIZE,
                         (0, resource.RLIM_INFINITY))
        edge.run_command("retire-host", name)
        edge.wait_until_healthy()


def test_split_ends_after_a_lost_machine_is_retired(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    with make_joining_host(hosts["a"], zone="c") as spare:
        spare.start_cluster()
        spare.run_command("down")
        wait_until(lambda: "host d does not answer" in edge.read_error("split", "--region", 7))
        spare.start_cluster()
        spare.run_command("down")
        change = json.dumps({"action": "split", "region": 0})
        assert propose_unchecked_change(edge, 1, change) == {"result": "applied"}
        (moved,) = edge.run_command("retire-host", "d")["added_replicas"]
        assert moved["host"] == "c"
        wait_until(lambda: all(region["user_count"] for region in edge.get_status()["regions"]))


def test_occupied_port_of_a_removed_replica_blocks_no_split(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    base_port = 21000
    for host in hosts.values():
        host.up_arguments += ("--base-port", base_port)
    start_hosts(hosts)
    with make_joining_host(hosts["a"]) as added, socket.socket(type=socket.SOCK_DGRAM) as occupant:
        added.start_cluster()
        occupant.bind((f"{SUBNET}.15", base_port - 2))
        edge.read_error("move", "0.0", "--to", "d", "--timeout-s", 3, expected_status=3)
        wait_until(lambda: "controller:0.3" in list_replica_names(edge))
        edge.run_command("retire-host", "d")
        edge.run_command("split", "--region", 0)


def test_retired_host_needs_no_address(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    with edge.up_arguments[0].open("a") as scenario:
        # An IPv6 literal has no IPv4 address, and needs no name server.
        for at_s, keys in enumerate(('action = "add_host"\naddress = "::1"\nzone = "a"',
                                     'action = "retire_host"')):
            scenario.write(f'[[changes]]\nat_s = {at_s}\nhost = "lost"\n{keys}\n')
    start_hosts(hosts)
    edge.run_command("move", "0.0", "--to", "a")
