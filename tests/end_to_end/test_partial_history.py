"""`check`, `export` and `explain` on state directories that lack a machine or a period."""

import concurrent.futures
import csv
import io
import json
import os
import signal
import time

import pytest
from lasting_cluster import SUBNET, USER_COUNT, Cluster, open_machines, start_hosts, write_scenario
from process_cluster import export_table, find_node_processes, wait_until


def wait_for_duration(cluster, duration_s):
    cluster.wait_until_time(cluster.get_status()["time_s"] + duration_s)


@pytest.fixture
def machines(program, tmp_path):
    """Two machines with terminal hosts, one with all access nodes, and one with the other nodes."""
    roles = {"first": ["terminal_host"], "second": ["terminal_host"], "sky": ["access_node"],
             "ground": ["controller", "gateway"]}
    entries = [f'{{ name = "{name}", address = "{SUBNET}.{index}", roles = {roles[name]} }}'
               for index, name in enumerate(roles, start=21)]
    scenario = write_scenario(tmp_path, f"hosts = [{', '.join(entries)}]")
    with open_machines(program, tmp_path, scenario, roles, time.time() + 3) as clusters:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(Cluster.start_cluster, clusters.values()))
        wait_until(lambda: clusters["first"].count_acknowledged_users() == USER_COUNT)
        yield clusters


def test_outage_is_found_while_another_terminal_machine_is_down(machines):
    first, second = machines["first"], machines["second"]
    directories = [machine.directory for machine in machines.values()]
    wait_for_duration(first, 1)
    second.run_command("down")
    first.run_program("export", *directories, "faults")  # Starts another segment.
    (created,) = first.connect_client().create_terminals(
        [{"lat_deg": 0, "lon_deg": 10, "admission": {}}])
    first.connect_client().wait_for_answers()
    # No fault is recorded for these signals, so they excuse nothing.
    pids = find_node_processes(machines["sky"].directory).values()
    # The terminals of `second` can hold floors for 2 s after its stop and 10 s before its return.
    time.sleep(2)
    for signal_number, duration_s in (signal.SIGSTOP, 4), (signal.SIGCONT, 10):
        for pid in pids:
            os.kill(pid, signal_number)
        time.sleep(duration_s)
    first.run_program("export", *directories, "faults")
    second.start_cluster()
    wait_for_duration(first, 3)

    (partial,) = (report for report in first.read_window_reports(*directories[1:])
                  if report["unrecorded_terminal_hosts"] and report["duration_s"] > 4)
    assert partial["violations"]["unserved_minimum"] > 0
    total = json.loads((first.directory / "report.json").read_text())
    assert total["violations"]["unserved_minimum"] == sum(
        report["violations"]["unserved_minimum"] for report in total["windows"])
    assert "unserved_minimum" in {example["kind"] for example in total["violation_examples"]}
    verdict = first.run_program("check", *directories, expected_statuses=(1,)).stdout
    assert f"Not checked: {second.directory} has no history from" in verdict
    result = first.run_program("export", *directories, "admissions", "--users", created.user)
    assert "request" in {row["event"] for row in csv.DictReader(io.StringIO(result.stdout))}
    assert f"not exported: {second.directory} has no history from" in result.stderr


def test_explain_lists_each_event_once_across_windows(machines):
    first, second = machines["first"], machines["second"]
    wait_for_duration(first, 1)
    second.run_command("down")
    second.start_cluster()
    wait_for_duration(first, 3)
    directories = [machine.directory for machine in machines.values()]
    events = json.loads(first.run_program("explain", *directories, "--user", 0, "--json").stdout)[
        "events"]
    assert sum(event["kind"] == "window" for event in events) > 1
    result = first.run_program("export", *directories, "admissions", "--users", 0)
    end_s = max(event["end_s"] for event in events if event["kind"] == "window")
    rows = [row for row in csv.DictReader(io.StringIO(result.stdout))
            if float(row["time_ms"]) < 1000 * end_s]
    assert rows
    assert len(rows) == sum(event["kind"] == "admission" and event["start_s"] < end_s
                            for event in events)


def test_access_nodes_of_a_crashed_machine_count_until_the_crash(machines):
    first, sky = machines["first"], machines["sky"]
    directories = [machine.directory for machine in machines.values()]
    wait_for_duration(first, 6)
    sky.crash_launcher()
    first.run_program("export", *directories, "faults")
    wait_for_duration(first, 1)
    reports = first.read_window_reports(*directories[1:])
    # Before the crash, every user had a usable access node.
    assert sum((1 - report["uncovered_share"]) * report["duration_s"] for report in reports) > 6
    report = json.loads((first.directory / "report.json").read_text())
    assert any("segment 1 is incomplete" in gap for gap in report["recording_gaps"])
    assert not report["verdict"].startswith("PASSED")


def test_check_names_the_machines_that_it_was_not_given(make_hosts):
    hosts = make_hosts(time.time() + 3)
    start_hosts(hosts)
    edge = hosts["edge"]
    wait_for_duration(edge, 1)
    result = edge.run_program("check", edge.directory, hosts["b"].directory,
                              expected_statuses=(1, 3))
    assert [name for name in hosts if f"machine {name} is missing" in result.stdout] == ["a", "c"]


def test_check_reads_history_after_restart_and_split(make_hosts):
    hosts = make_hosts(time.time() + 3)
    start_hosts(hosts)
    edge = hosts["edge"]
    wait_for_duration(edge, 1)
    edge.run_command("down")
    edge.start_cluster()
    edge.run_command("split", "--region", 0)
    wait_for_duration(edge, 1)
    assert len(edge.check_safety(*(hosts[name].directory for name in "abc"))) == 2


def test_region_has_no_quorum_loss_or_tile_before_its_split(program, run_skylease, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.run_command("fault", "kill", "gateway:*")
        wait_for_duration(cluster, 1)
        cluster.run_command("fault", "heal", "gateway:*")
        cluster.wait_until_healthy()
        cluster.run_command("split", "--region", 0)
        wait_for_duration(cluster, 1)
        (report,) = cluster.read_window_reports()
        assert {period["region"] for period in report["no_quorum"]} == {0}
        rows = export_table(run_skylease, cluster.directory, "tiles")
        assert {row["region"] for row in rows if float(row["start_ms"]) == 0} == {"0"}
        assert {row["region"] for row in rows} == {"0", "1"}


def test_export_has_no_overlapping_links_after_a_host_crash(program, run_skylease, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        wait_for_duration(cluster, 1)
        export_table(run_skylease, cluster.directory, "faults")
        cluster.crash_node("terminal-host-0")
        cluster.wait_until_healthy()
        wait_for_duration(cluster, 1)
        links = [(row["user"], row["access_node"], row["start_ms"])
                 for row in export_table(run_skylease, cluster.directory, "links")
                 if row["start_ms"] != row["end_ms"]]
        assert len(links) == len(set(links)) > USER_COUNT
