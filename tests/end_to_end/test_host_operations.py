"""`up` and the operating commands on a cluster of several machines."""

import os
import shutil
import time

from lasting_cluster import SATELLITE_COUNT, USER_COUNT, start_hosts, write_ring
from layout_recovery import recover_groups
from process_cluster import wait_until


def test_hosts_start_together_and_a_machine_can_be_replaced(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    hosts["a"].run_command("drain", "host:a")
    hosts["a"].run_command("down")
    shutil.rmtree(hosts["a"].directory)
    hosts["a"].start_cluster()
    hosts["edge"].wait_until_healthy()
    (report,) = hosts["edge"].check_safety(*(hosts[name].directory for name in "abc"))
    assert report["valid"] and report["admissions"]["admitted"] == USER_COUNT


def test_status_lists_remote_faults(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    hosts["edge"].run_command("fault", "kill", "satellite:40")
    assert hosts["a"].get_status()["faults"] == [{"action": "kill", "node": "satellite:40"}]


def test_hosts_rotate_keys_and_are_restored_from_backups(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    assert "holds the key in use" in edge.read_error("rotate-keys")
    (tmp_path / "key").write_bytes(os.urandom(32))
    assert edge.run_command("rotate-keys")["hosts_without_new_key"] == ["a", "b", "c"]
    hosts["a"].run_command("rotate-keys")
    hosts["a"].run_command("down")  # It must still use the old key afterwards.
    hosts["a"].start_cluster()
    edge.wait_until_healthy()
    for name in "bc":
        assert edge.get_status()["rotating_keys"]
        hosts[name].run_command("rotate-keys")
    wait_until(lambda: not any(host.get_status()["rotating_keys"] for host in hosts.values()))
    edge.wait_until_healthy()
    for host in hosts.values():
        assert host.run_command("rotate-keys")["complete"]
        host.run_command("down")
        assert (host.directory / "logs/launcher.log").read_text().count("rotated the keys") == 1
        assert host.sum_final_metric("transport_forged_total") == 0
    start_hosts(hosts)

    (tmp_path / "cells.csv").write_text("name,lat,lon\nharbour,0,10.05\n")
    epoch = edge.get_status()["epoch"] + 3000
    for name, host in hosts.items():
        host.run_command("apply", "--cells", tmp_path / "cells.csv", "--epoch", epoch)
        host.run_command("backup", "--output", tmp_path / "backups" / name)
    hosts["c"].run_command("down")
    shutil.rmtree(hosts["c"].directory)
    arguments = ("restore", tmp_path / "backups/edge", "--replace-host")
    assert "no such host" in hosts["c"].read_error(*arguments, "z")
    hosts["c"].run_command(*arguments, "c")
    assert not list(hosts["c"].directory.glob("*/terminal-host-*"))
    assert hosts["c"].start_cluster()["node_count"] == edge.get_status()["node_count"]
    edge.wait_until_healthy()

    old_term = edge.get_region()["term"]
    for name, host in hosts.items():
        host.run_command("down")
        shutil.rmtree(host.directory)
        host.run_command("restore", tmp_path / "backups" / name)
    start_hosts(hosts)
    assert edge.get_region()["term"] > old_term
    edge.wait_until_time(edge.get_status()["time_s"] + 1)
    edge.check_safety(*(hosts[name].directory for name in "abc"))


def test_hosts_operate_a_month_after_time_zero(make_hosts, tmp_path):
    month_s = 30 * 86400
    hosts = make_hosts(time.time() - month_s)
    edge = hosts["edge"]
    # A host that joins late never creates a group, so this cluster starts with a recovery.
    for host in hosts.values():
        error = host.read_error("up", *host.up_arguments, "--timeout-s", 0, expected_status=3)
        assert "region 0 has no leader" in error
    wait_until(lambda: not edge.get_status()["nodes_down"])
    recover_groups(hosts, "abc")
    edge.wait_until_healthy()

    assert edge.run_command("restart", "gateway:b") == {"restarted": ["gateway:b"]}
    assert len(hosts["a"].run_command("restart", "host:a")["restarted"]) == 4
    gateways = tmp_path / "gateways.csv"
    gateways.write_text("name,zone,lat,lon\nd,b,1,11\n")
    epoch = edge.get_status()["epoch"] + 3000
    for host in hosts.values():
        host.run_command("apply", "--gateways", gateways, "--epoch", epoch)
    elements = write_ring(tmp_path / "more.csv", satellite_count=SATELLITE_COUNT + 1)
    for host in hosts.values():
        host.run_command("apply", "--elements", elements, "--add-satellites", "--epoch", epoch)
    hosts["b"].run_command("down")
    assert {"gateway:b", "gateway:d"} <= set(edge.get_status()["nodes_down"])
    assert "would lose its quorum" in hosts["c"].read_error("restart", "controller:*")
    assert "first started with --host 'b'" in hosts["b"].read_error("up", tmp_path / "ring.toml")
    hosts["b"].start_cluster()
    edge.wait_until_healthy()

    (report,) = edge.check_safety(*(tmp_path / name for name in "abc"))
    assert report["valid"] and report["start_s"] > month_s
    assert report["admissions"]["admitted"] == USER_COUNT
