"""A refused `up` or `apply` has no effect."""

import time

from lasting_cluster import Cluster, make_joining_host, start_hosts, write_ring, write_scenario


def test_commands_above_the_open_file_limit_change_nothing(program, tmp_path):
    wrapper = tmp_path / "limited-skylease"
    wrapper.write_text(f'#!/bin/sh\nulimit -n 1024 && exec "{program}" "$@"\n')
    wrapper.chmod(0o700)
    with Cluster(wrapper, tmp_path / "state", write_scenario(tmp_path), "--no-http") as cluster:
        node_count = cluster.start_cluster()["node_count"]
        elements = write_ring(tmp_path / "launch.csv", satellite_count=0)
        with elements.open("a") as file:
            for index in range(600):
                file.write(f"{100 + index},2025-01-01T00:00:00,13.7,0.0001,5,0,0,{index / 2},0\n")
        assert "open files" in cluster.read_error("apply", "--elements", elements,
                                                  "--add-satellites")
        cluster.run_command("move", "0.2")
        cluster.run_command("down")
        assert "open files" in cluster.read_error("up", "--customer-hosts", 600)
        assert cluster.start_cluster()["node_count"] == node_count


def test_refused_join_adds_no_host(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    with make_joining_host(hosts["a"]) as added:
        added.read_error("up", *added.up_arguments, "--token-file", tmp_path / "missing")
        assert "was not added" in hosts["edge"].read_error("retire-host", "d")
        added.start_cluster()
        added.run_command("down")
        arguments = make_joining_host(hosts["a"], "e").up_arguments
        assert "first started with --host 'd'" in added.read_error("up", *arguments)
    assert "was not added" in hosts["edge"].read_error("retire-host", "e")
