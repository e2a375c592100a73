"""A terminal machine with a lost or older directory recovers its customers from the regions."""

import shutil
import time

from lasting_cluster import USER_COUNT, start_hosts
from process_cluster import wait_until


def admit_customers(edge, count):
    states = edge.connect_client().create_terminals(
        {"lat_deg": index % 7 / 3 - 1, "lon_deg": 8.5 + index % 31 / 10, "admission": {}}
        for index in range(count))
    edge.wait_until_healthy(USER_COUNT + count)
    return {state.user for state in states}


def assert_recovered(edge, users):
    client = edge.connect_client()
    wait_until(lambda: {state.user for state in client.list_terminals()} == users)


def test_directory_from_before_a_split_recovers_the_new_region(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    edge = hosts["edge"]
    edge.run_command("down")
    shutil.copytree(edge.directory, tmp_path / "old", symlinks=True)
    edge.start_cluster()
    edge.wait_until_healthy()
    edge.run_command("split", "--region", 0)
    users = admit_customers(edge, 60)
    edge.run_command("down")
    shutil.rmtree(edge.directory)
    (tmp_path / "old").rename(edge.directory)
    edge.start_cluster()
    assert_recovered(edge, users)


def test_recovery_does_not_wait_for_a_stopped_replica(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    edge = hosts["edge"]
    users = admit_customers(edge, 1000)
    for name in ("c", "edge"):
        hosts[name].run_command("down")
    shutil.rmtree(edge.directory)
    start_s = time.monotonic()
    edge.start_cluster()
    assert_recovered(edge, users)
    # A timeout of 1 s for each page of 16 entries would take 63 s.
    assert time.monotonic() - start_s < 60
