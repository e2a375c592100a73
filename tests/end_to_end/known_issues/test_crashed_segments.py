"""The segment that is open at a crash is not checked."""

import os
import signal
import time

from expected_failure import assert_promise, mark_known_issue
from lasting_cluster import Cluster, write_scenario
from process_cluster import find_node_processes


@mark_known_issue("a crash of the launcher loses the violations of the open segment")
def test_check_finds_outage_before_launcher_crash(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        pids = [pid for name, pid in find_node_processes(cluster.directory).items()
                if name.startswith("access-node")]
        for signal_number, delay_s in (signal.SIGSTOP, 4), (signal.SIGCONT, 1):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(delay_s)
        cluster.crash_launcher()
        cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
        counts = [report["violations"]["unserved_minimum"]
                  for report in cluster.read_window_reports()]
        assert_promise(any(counts), f"unserved_minimum by window: {counts}")
