"""Key rotations that overlap each other, restarts and joins, on several machines."""

import os
import time

from lasting_cluster import make_joining_host, start_hosts
from process_cluster import wait_until


def begin_rotation(host):
    host.run_program("rotate-keys", "--state", host.directory, "--timeout-s", 0,
                     expected_statuses=(0, 3))


def wait_for_rotation(hosts):
    wait_until(lambda: not any(host.get_status()["rotating_keys"] for host in hosts.values()))
    hosts["edge"].wait_until_healthy()


def test_rotations_overlap_at_every_step(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    for delay_s in (0.6, 1.5, 2.5, 3.5, 0):
        (tmp_path / "key").write_bytes(os.urandom(32))
        for host in hosts.values():
            begin_rotation(host)
        time.sleep(delay_s)
    wait_for_rotation(hosts)
    for host in hosts.values():
        host.run_command("down")
        assert host.sum_final_metric("transport_forged_total") == 0


def test_machine_restarts_between_the_new_key_file_and_the_rotation(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    (tmp_path / "key").write_bytes(os.urandom(32))
    edge.run_command("down")
    assert "previous options" in edge.read_error("up", *edge.up_arguments, "--policy", "greedy")
    assert edge.start_cluster()["hosts_without_new_key"] == ["a", "b", "c"]
    edge.wait_until_healthy()
    for host in hosts.values():
        host.run_command("rotate-keys")
    wait_for_rotation(hosts)


def test_rotation_waits_for_a_machine_that_joins_during_it(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    (tmp_path / "key").write_bytes(os.urandom(32))
    edge.run_command("rotate-keys")
    edge.run_command("backup", "--output", tmp_path / "backup")
    with make_joining_host(hosts["a"], "e") as empty:
        assert "is in a key rotation" in empty.read_error("up", *empty.up_arguments)
    with make_joining_host(hosts["a"]) as spare:
        spare.run_command("restore", tmp_path / "backup", "--new-host", "d")
        spare.start_cluster()
        wait_until(lambda: not spare.get_status()["host_differences"])
        (tmp_path / "key").write_bytes(os.urandom(32))
        for host in hosts.values():
            assert "d" in host.run_command("rotate-keys")["hosts_without_new_key"]
        spare.run_command("rotate-keys")
        wait_for_rotation(hosts | {"d": spare})
        spare.wait_until_healthy()
