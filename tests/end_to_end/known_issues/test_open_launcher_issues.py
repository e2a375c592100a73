"""A launcher whose disk hangs, and backups that straddle several moves."""

import os
import subprocess
import time

from expected_failure import assert_promise, mark_known_issue, poll_condition
from host_backups import create_backups, restore_backups
from lasting_cluster import Cluster, start_hosts, write_scenario
from layout_recovery import run_without_waiting


@mark_known_issue("a write that hangs blocks the launcher's main loop")
def test_launcher_answers_while_a_write_hangs(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        # Opening a FIFO without a reader blocks, as any write to a frozen file system does.
        fifo_path = cluster.directory / ".replacement"
        os.mkfifo(fifo_path)
        commands = [subprocess.Popen([program, "move", "0.2", "--state", cluster.directory])]
        try:
            log_path = cluster.directory / "logs/launcher.log"
            assert poll_condition(lambda: "layout change" in log_path.read_text(), 120)
            commands.append(subprocess.Popen([program, "status", "--state", cluster.directory]))
            assert_promise(poll_condition(lambda: commands[1].poll() is not None, 5),
                           "status has no answer after 5 s")
        finally:
            os.close(os.open(fifo_path.rename(tmp_path / "fifo"), os.O_RDONLY | os.O_NONBLOCK))
            for command in commands:
                command.wait()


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
