"""Open bugs in the verdicts of `check` on the history of real processes."""

import os
import random
import signal
import time

from expected_failure import assert_promise, mark_known_issue, require_precondition
from lasting_cluster import parse_json_sequence, start_hosts
from process_cluster import find_node_processes
from ring_cluster import TWO_REGIONS, create_users, start_ring, sum_report_counters


@mark_known_issue("check does not name the machines whose directories it was not given")
def test_check_does_not_pass_partial_history_silently(make_hosts):
    hosts = make_hosts(time.time() + 3)
    start_hosts(hosts)
    time.sleep(2)
    edge = hosts["edge"]
    result = edge.run_program("check", edge.directory, expected_statuses=(0, 1, 2, 3))
    output = (result.stdout + result.stderr).replace(str(edge.directory), "")
    assert_promise(result.returncode != 0 or "missing" in output, output[-300:])


@mark_known_issue("check reads the replicas of a later split with an earlier window's scenario")
def test_check_reads_history_after_restart_and_split(make_hosts):
    hosts = make_hosts(time.time() + 3)
    start_hosts(hosts)
    edge = hosts["edge"]
    time.sleep(3)
    edge.run_command("down")
    edge.start_cluster()
    edge.run_command("split", "--region", 0)
    time.sleep(4)
    result = edge.run_program("check", *(host.directory for host in hosts.values()),
                              expected_statuses=(0, 1, 2, 3))
    assert_promise(result.returncode != 2, result.stderr)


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


@mark_known_issue("a change of terms that spans down and up counts as lost_admission")
def test_change_across_restart_is_no_lost_admission(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        users = create_users(client, 100, 10, min_rate_bps=64_000, priority=3)
        require_precondition(users, "no terminal was admitted")
        # The answer to the first change is still in flight at `down`.
        for min_rate_bps, delay_s in (64_000, 0.15), (4_000_000_000, 0):
            client.update_terminals(
                {"user": user, "admission": {"min_rate_bps": min_rate_bps}} for user in users)
            time.sleep(delay_s)
        cluster.run_command("down")
        cluster.start_cluster()
        time.sleep(6)
        violations = sum_report_counters(cluster, "violations")
        assert_promise(not violations["lost_admission"], violations)


@mark_known_issue("check applies a released admission's max_links to the next request")
def test_request_after_release_is_no_link_limit_violation(program, tmp_path):
    generator = random.Random(1)
    changes = [{"lat_deg": 0, "lon_deg": lon_deg} for lon_deg in (53, 57)] + [{"release": True}] * 2
    changes += [{"admission": {"min_rate_bps": min_rate_bps, "max_links": max_links}}
                for min_rate_bps in (0, 128_000) for max_links in (1, 3)]
    with start_ring(program, tmp_path, **TWO_REGIONS) as (cluster, client):
        states = client.create_terminals(
            [{"lat_deg": 0, "lon_deg": 53, "demand_bps": 100_000}] * 400)
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            updates = [{"user": state.user, **generator.choice(changes)}
                       for state in generator.sample(states, 100)]
            client.transport.send_request("POST", "/v1/batch/update", {"terminals": updates})
            time.sleep(0.05)
        violations = sum_report_counters(cluster, "violations")
        assert_promise(not violations["link_limit"], violations)


@mark_known_issue("check --json prints one document per window")
def test_check_prints_one_json_document(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, _):
        time.sleep(2)
        cluster.run_command("down")
        cluster.start_cluster()
        time.sleep(2)
        result = cluster.run_program("check", "--json", cluster.directory,
                                     expected_statuses=(0, 1, 3))
        document_count = len(parse_json_sequence(result.stdout))
        assert_promise(document_count == 1, f"{document_count = }")
