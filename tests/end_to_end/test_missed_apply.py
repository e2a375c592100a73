"""A machine was down during the `apply` of an overwritten input file of the scenario."""

import time

import pytest

from lasting_cluster import SATELLITE_COUNT, start_hosts, write_ring
from process_cluster import wait_until


@pytest.mark.parametrize("skipped_count", [0, 1])
def test_up_accepts_the_element_file_of_a_missed_apply(make_hosts, tmp_path, skipped_count):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    absent = hosts.pop("c")
    absent.run_command("down")
    path = write_ring(tmp_path / "ring.csv", 0.02, SATELLITE_COUNT + skipped_count)
    assert "differ from the scenario" in absent.read_error("up", *absent.up_arguments)
    epoch = hosts["edge"].get_status()["epoch"] + 3000
    for host in hosts.values():
        host.run_command("apply", "--epoch", epoch, "--elements", path)

    absent.start_cluster()
    absent.run_command("down")
    write_ring(path, 0.02, SATELLITE_COUNT + 2)
    assert "is new" in absent.read_error("up", *absent.up_arguments)


def test_up_accepts_the_element_file_of_a_missed_apply_without_a_change(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    path = write_ring(tmp_path / "ring.csv", 0.02)
    epoch = hosts["edge"].get_status()["epoch"] + 3000
    hosts["edge"].run_command("apply", "--epoch", epoch, "--elements", path)
    hosts["c"].run_command("down")
    write_ring(path, 0.02, SATELLITE_COUNT + 1)
    hosts["a"].run_command("apply", "--epoch", epoch, "--elements", path)
    hosts["c"].start_cluster()


def test_machine_that_missed_an_apply_starts_first_and_gets_it_later(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    absent = hosts["c"]
    absent.run_command("down")
    path = write_ring(tmp_path / "ring.csv", 0.02, SATELLITE_COUNT + 1)
    hosts["a"].run_command("apply", "--elements", path, "--add-satellites")
    for host in hosts.values():
        host.run_command("down")
    assert "no other host answers" in absent.read_error(
        "up", *absent.up_arguments, "--timeout-s", 0, expected_status=3)
    start_hosts({name: host for name, host in hosts.items() if host is not absent})
    wait_until(lambda: absent.get_status()["node_count"] == hosts["a"].get_status()["node_count"])
