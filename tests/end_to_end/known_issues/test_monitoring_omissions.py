"""Metrics, `status` and /v1/capacity show a better state than the real one."""

import os
import signal
import time

from customer_cluster import (
    admit_customers, connect_client, create_customers, wait_for_more_service,
)
from expected_failure import assert_promise, mark_known_issue, poll_condition, require_precondition
from lasting_cluster import SUBNET, USER_COUNT, open_machines, start_hosts, write_scenario
from process_cluster import find_node_processes, wait_until
from ring_cluster import NO_SPLITS, read_samples, run_for, start_ring


def pause_processes(pids, duration_s):
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(duration_s)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@mark_known_issue("a terminal host's metrics omit the epochs in which it was stalled")
def test_metrics_count_the_outages_of_a_stalled_host(program, tmp_path):
    minimum_count, pause_count = 20, 5
    with start_ring(program, tmp_path) as (cluster, _):
        client = connect_client(cluster)
        user = admit_customers(client, minimum_count, fleet="tankers")[0]
        wait_for_more_service(client, user)

        def read_outages_s():
            return (sum(read_samples(client, "skylease_unserved_user_seconds_total")),
                    client.get_fleet_usage("tankers").totals.outage_s)

        initial_metric_s, initial_record_s = read_outages_s()
        pids = find_node_processes(cluster.directory)
        for _ in range(pause_count):
            pause_processes([pids["terminal-host-2"], pids["terminal-host-3"]], 0.8)
            time.sleep(1.5)
        run_for(cluster, 4)
        metric_s, record_s = read_outages_s()
        metric_s, record_s = metric_s - initial_metric_s, record_s - initial_record_s
        # The metric may count two epochs less per failure and minimum.
        assert_promise(metric_s >= record_s - 0.2 * minimum_count * pause_count,
                       f"the metric has {metric_s:.1f} s, the records have {record_s:.1f} s")


@mark_known_issue("`status` is serving while the only machine with terminal hosts is down")
def test_status_is_not_serving_without_terminal_hosts(program, tmp_path):
    roles = {"edge": ["terminal_host"], "a": ["access_node", "controller", "gateway"],
             "b": ["controller", "gateway"], "c": ["controller", "gateway"]}
    entries = ", ".join(
        f'{{ name = "{name}", address = "{SUBNET}.{index}", roles = {roles[name]} }}'
        for index, name in enumerate(roles, start=11))
    scenario = write_scenario(tmp_path, f"{NO_SPLITS}hosts = [{entries}]\n")
    with open_machines(program, tmp_path, scenario, roles, time.time() + 4) as machines:
        start_hosts(machines)
        machines["edge"].kill_launcher()
        run_for(machines["a"], 10)
        status = machines["a"].get_status()
        assert_promise(not status["serving"], status["users"])


@mark_known_issue("after a batch of deletions, /v1/capacity understates the remaining minimums")
def test_used_share_returns_to_its_value_after_deletions(program, tmp_path):
    def get_used_share():
        areas = client.transport.send_request("GET", "/v1/capacity")["areas"]
        return max((area["used_share"] for area in areas), default=0)

    population = ('[[populations]]\nname = "wide"\ncount = 300\nmin_rate_kbps = 400\n'
                  "area = { lat_deg = 0, lon_deg = 10, radius_km = 300 }\n")
    with start_ring(program, tmp_path, suffix=population) as (cluster, _):
        client = connect_client(cluster)
        wait_until(lambda: cluster.count_acknowledged_users() == USER_COUNT + 300)
        run_for(cluster, 2)
        initial_share = get_used_share()
        users = create_customers(client, 150, lon_deg=10.2, admission={"min_rate_bps": 20_000_000})
        for _ in range(5):
            run_for(cluster, 4)
            peak_share = get_used_share()
        require_precondition(peak_share > 0.9, f"no area is full: used_share = {peak_share}")
        client.delete_terminals(users)
        require_precondition(poll_condition(lambda: get_used_share() < 2 * initial_share, 60),
                             "the deletions have not taken effect")
        share = get_used_share()
        assert_promise(share > 0.75 * initial_share, f"used_share: {initial_share}, then {share}")
