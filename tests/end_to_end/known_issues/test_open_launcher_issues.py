"""Open bugs of `up`, `down` and `restore`."""

import time

from expected_failure import assert_promise, mark_known_issue, poll_condition
from host_backups import create_backups, restore_backups
from lasting_cluster import start_hosts, write_ring
from layout_recovery import run_without_waiting


@mark_known_issue("a region needs recover if most of its replicas moved between the backups")
def test_restore_serves_after_most_replicas_moved_between_backups(make_hosts):
    hosts = make_hosts(time.time() + 8)
    edge = hosts["edge"]
    start_hosts(hosts)
    create_backups(hosts, "abc")
    for replica, name in (("0.1", "b"), ("0.2", "c")):
        edge.run_command("move", replica, "--to", name)
    create_backups(hosts, ["edge"])
    restore_backups(hosts)
    for host in hosts.values():
        run_without_waiting(host, "up", *host.up_arguments)
    assert_promise(poll_condition(lambda: edge.get_region()["leader"], 15), edge.get_region())


@mark_known_issue("up compares the scenario file before it fetches a missed apply")
def test_up_accepts_the_element_file_of_a_missed_apply(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    absent = hosts.pop("c")
    absent.run_command("down")
    path = write_ring(tmp_path / "ring.csv", 0.02)
    epoch = hosts["edge"].get_status()["epoch"] + 600
    for host in hosts.values():
        host.run_command("apply", "--epoch", epoch, "--elements", path)
    result = absent.run_program("up", "--state", absent.directory, *absent.up_arguments,
                                expected_statuses=(0, 2))
    assert_promise(result.returncode == 0, result.stderr)
