"""Layout changes that a machine misses."""

import time

from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import start_hosts
from layout_recovery import list_replica_names, recover_empty_machines, run_without_waiting
from process_cluster import wait_until


@mark_known_issue("a machine keeps layout changes that a recovery of region 0 has lost")
def test_layouts_converge_after_a_recovery_of_region_0(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    hosts["edge"].run_command("down")
    hosts["c"].run_command("move", "0.0", "--to", "a")
    # Only c keeps the move, and it is down until another change has taken the move's index.
    recover_empty_machines(hosts, "ab")
    hosts["a"].run_command("move", "0.1", "--to", "b")
    run_without_waiting(hosts["c"], "up", *hosts["c"].up_arguments)

    def have_equal_replicas():
        return list_replica_names(hosts["c"]) == list_replica_names(hosts["a"])

    def is_difference_reported():
        return any(text.startswith("host c has other layout changes")
                   for text in hosts["a"].get_status()["host_differences"])

    wait_until(lambda: have_equal_replicas() or is_difference_reported())
    assert_promise(poll_condition(have_equal_replicas, 5), hosts["a"].get_status())
