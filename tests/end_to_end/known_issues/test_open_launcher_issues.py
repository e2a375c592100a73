"""Open bugs of `up` and `restore`."""

import time

from expected_failure import assert_promise, mark_known_issue, poll_condition
from host_backups import create_backups, restore_backups
from lasting_cluster import SATELLITE_COUNT, start_hosts, write_ring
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


@mark_known_issue("up refuses the file of a missed apply that skipped all records")
def test_up_accepts_the_element_file_of_a_missed_apply_without_a_change(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    path = write_ring(tmp_path / "ring.csv", 0.02)
    epoch = hosts["edge"].get_status()["epoch"] + 3000
    for host in hosts.values():
        host.run_command("apply", "--epoch", epoch, "--elements", path)
    absent = hosts.pop("c")
    absent.run_command("down")
    write_ring(path, 0.02, SATELLITE_COUNT + 1)
    for host in hosts.values():
        host.run_command("apply", "--epoch", epoch, "--elements", path)
    result = absent.run_program("up", "--state", absent.directory, *absent.up_arguments,
                                expected_statuses=(0, 2))
    assert_promise(result.returncode == 0, result.stderr)
