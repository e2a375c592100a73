"""`check` of a machine that has lost the history of its earlier replicas."""

import shutil
import time

from lasting_cluster import make_joining_host, start_hosts


def test_window_is_valid_without_the_history_of_a_moved_replica(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    edge = hosts["edge"]
    with make_joining_host(hosts["a"]) as joined:
        joined.start_cluster()
        edge.run_command("move", "0.0", "--to", "d")
        machines = {**hosts, "d": joined}
        for host in machines.values():
            host.run_command("down")  # Ends the window.
        start_hosts(machines)
        edge.run_command("move", "0.3", "--to", "d")
        joined.run_command("down")
        for segment in (joined.directory / "segments").glob("0*"):
            shutil.rmtree(segment)
        joined.start_cluster()
        joined.wait_until_time(joined.get_status()["time_s"] + 2)
    for host in hosts.values():
        host.run_command("down")
    reports = edge.read_window_reports(joined.directory, *(hosts[name].directory for name in "abc"))
    reasons = [reason for report in reports for reason in report["invalid_reasons"]]
    assert not any("machine d is missing" in reason for reason in reasons), reasons
