"""Open bugs in the verdicts of `check` on the history of real processes."""

import os
import signal
import time

from expected_failure import assert_promise, mark_known_issue
from process_cluster import find_node_processes
from ring_cluster import start_ring, sum_report_counters


@mark_known_issue("cpu_late_map excuses any missed renewal on real processes")
def test_stopped_access_nodes_are_not_excused_as_cpu_shortage(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, _):
        cluster.wait_until_healthy()
        pids = [pid for name, pid in find_node_processes(cluster.directory).items()
                if name.startswith("access-node")]
        assert pids
        for signal_number in signal.SIGSTOP, signal.SIGCONT:
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(1.5)
        excused = sum_report_counters(cluster, "excused")
        assert_promise(not excused["cpu_late_map"], excused)
