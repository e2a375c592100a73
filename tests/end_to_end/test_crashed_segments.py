"""The segment that is open at a crash is checked up to its checkpoint."""

import csv
import json
import os
import shutil
import signal

import pytest
from lasting_cluster import Cluster, write_scenario
from process_cluster import find_node_processes, wait_until


@pytest.fixture
def cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster("--segment-s", 600)
        cluster.wait_until_healthy()
        yield cluster


def read_checkpoint_time_s(path):
    """Parses the payload of the first block, which follows 24 bytes of headers."""
    return int(path.read_bytes()[24:].split()[0]) / 1e6


def wait_for_checkpoints(cluster):
    """Returns once the open segment is checkable up to the time of the call."""
    end_s = cluster.get_status()["time_s"] + 1
    segment = max(cluster.directory.glob("segments/*"))
    summary_path = segment / "checkpoint/run.json"

    def are_checkpoints_stored():
        paths = [path.with_suffix(".checkpoint")
                 for path in segment.glob("history/terminal-host-*.records")]
        return (all(path.exists() for path in [*paths, summary_path])
                and min(map(read_checkpoint_time_s, paths)) >= end_s
                and json.loads(summary_path.read_text())["end_us"] >= end_s * 1e6)

    wait_until(are_checkpoints_stored)


def signal_access_nodes(cluster, signal_number):
    for name, pid in find_node_processes(cluster.directory).items():
        if name.startswith("access-node"):
            os.kill(pid, signal_number)


def kill_launcher(cluster):
    cluster.kill_launcher()


def kill_terminal_host(cluster):
    """Returns once the launcher has restarted the host."""
    pid = find_node_processes(cluster.directory)["terminal-host-0"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: find_node_processes(cluster.directory).get("terminal-host-0", pid) != pid)


def read_report(cluster):
    return json.loads(cluster.run_program("check", "--json", cluster.directory,
                                          expected_statuses=(0, 1, 3)).stdout)


CRASHES = {
    "stopped": kill_launcher,
    "launcher": Cluster.crash_launcher,
    "host": lambda cluster: cluster.crash_node("terminal-host-0"),
}


@pytest.mark.parametrize("crash", CRASHES)
def test_check_finds_outage_before_crash(cluster, crash):
    signal_access_nodes(cluster, signal.SIGSTOP)
    cluster.wait_until_time(cluster.get_status()["time_s"] + 4)
    signal_access_nodes(cluster, signal.SIGCONT)
    wait_for_checkpoints(cluster)
    CRASHES[crash](cluster)
    report = read_report(cluster)
    assert report["windows"][0]["violations"]["unserved_minimum"] > 0
    assert report["verdict"].startswith("FAILED")
    assert "segment 1 " in report["recording_gaps"][0]


def test_crashed_segment_continues_the_previous_one_with_its_faults(cluster):
    read_report(cluster)  # Completes segment 1.
    cluster.run_command("fault", "kill", "cell:town", "duration_s=3")
    cluster.wait_until_time(cluster.get_status()["time_s"] + 3)
    end_s = cluster.get_status()["time_s"]
    wait_for_checkpoints(cluster)
    cluster.crash_node("terminal-host-0")
    window = cluster.check_safety()[0]
    assert window["start_s"] == 0 and window["duration_s"] >= end_s - 0.1
    assert window["fault_count"] == 1 and window["min_rate_availability"] > 0.5
    rows = csv.DictReader(cluster.run_program("export", cluster.directory, "links").stdout.split())
    keys = [(row["user"], row["access_node"], row["start_ms"]) for row in rows]
    assert len(keys) == len(set(keys)) > 0


def test_damaged_crashed_segment_leaves_the_previous_one_checked(cluster):
    end_s = read_report(cluster)["duration_s"]
    wait_for_checkpoints(cluster)
    kill_launcher(cluster)
    assert read_report(cluster)["duration_s"] > end_s
    os.truncate(cluster.directory / "history/terminal-host-0.0.records", 100)
    report = read_report(cluster)
    assert report["duration_s"] == end_s and "segment 2 " in report["recording_gaps"][0]


def test_host_crash_invalidates_its_window_although_service_never_resumes(cluster):
    wait_for_checkpoints(cluster)
    cluster.run_command("fault", "kill", "controller:*")
    kill_terminal_host(cluster)
    cluster.run_command("down")
    report = read_report(cluster)
    assert report["verdict"].startswith("INVALID"), report["verdict"]


def assert_check_does_not_pass(cluster):
    """On busy cores, a missed deadline can outrank the incomplete segment."""
    result = cluster.run_program("check", "--json", cluster.directory, expected_statuses=(1, 3))
    assert not json.loads(result.stdout)["verdict"].startswith("PASSED")


@pytest.mark.parametrize("keeps_checkpoint", [True, False])
def test_check_does_not_pass_the_time_that_a_crash_left_unchecked(cluster, keeps_checkpoint):
    assert "INCOMPLETE" not in read_report(cluster)["verdict"]
    wait_for_checkpoints(cluster)
    kill_launcher(cluster)
    if not keeps_checkpoint:
        shutil.rmtree(max(cluster.directory.glob("segments/*")) / "checkpoint")
    assert_check_does_not_pass(cluster)


def test_check_does_not_pass_a_host_crash_directly_after_up(cluster):
    cluster.wait_until_time(2)
    cluster.run_command("down")
    assert "INCOMPLETE" not in read_report(cluster)["verdict"]
    cluster.start_cluster()
    cluster.run_command("fault", "kill", "controller:*")
    kill_terminal_host(cluster)
    assert_check_does_not_pass(cluster)
    cluster.run_command("down")
    assert_check_does_not_pass(cluster)
