"""`check` excuses a missed renewal on real processes only with a recorded lag."""

import json
import os
import signal
import time

from lasting_cluster import Cluster, write_scenario
from process_cluster import find_node_processes


def stop_access_nodes(program, directory, duration_s, stop_count=1):
    """Returns the report of a cluster whose access nodes stop without a recorded fault."""
    with Cluster(program, directory / "state", write_scenario(directory)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
        pids = [pid for name, pid in find_node_processes(cluster.directory).items()
                if name.startswith("access-node")]
        for signal_number, delay_s in stop_count * [(signal.SIGSTOP, duration_s),
                                                    (signal.SIGCONT, 1.5)]:
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(delay_s)
        (report,) = cluster.read_window_reports()
        return report


def test_stopped_access_nodes_are_not_excused_as_cpu_shortage(program, tmp_path):
    assert stop_access_nodes(program, tmp_path, 1.5)["violations"]["displaced_minimum"] > 0


def test_short_lag_of_access_nodes_is_recorded(program, tmp_path):
    # A minimum's renewal outlasts a stop of 0.3 s. A loaded machine can extend one beyond 1.2 s.
    report = stop_access_nodes(program, tmp_path, 0.7, stop_count=3)
    assert report["excused"]["cpu_late_map"] > 0


def test_paused_machine_is_recorded_and_gives_no_plain_pass(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
        launcher_pid = cluster.get_status()["launcher_pid"]
        node_pids = list(find_node_processes(cluster.directory).values())
        for signal_number, delay_s in (signal.SIGSTOP, 3), (signal.SIGCONT, 4):
            for pid in launcher_pid, *node_pids:
                os.kill(pid, signal_number)
            time.sleep(delay_s)
        result = cluster.run_program("check", cluster.directory, "--json", expected_statuses=(3,))
        report = json.loads(result.stdout)
        assert not any(report["violations"].values())
        assert report["fault_count"] == len(node_pids)
        assert "was paused with its machine" in report["invalid_reasons"][0]
        assert report["service_availability"] < 0.9
