"""Open bugs of `restore`."""

import time

from expected_failure import assert_promise, mark_known_issue, poll_condition
from host_backups import create_backups, restore_backups
from lasting_cluster import start_hosts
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
