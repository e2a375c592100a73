"""Metrics and `status` show the outages of terminal hosts."""

import os
import signal
import time

from customer_cluster import admit_customers, connect_client, wait_for_more_service
from lasting_cluster import SUBNET, open_machines, start_hosts, write_scenario
from process_cluster import find_node_processes
from ring_cluster import NO_SPLITS, read_samples, run_for, start_ring


def pause_processes(pids, duration_s):
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(duration_s)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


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
        assert metric_s >= record_s - 0.2 * minimum_count * pause_count, (
            f"the metric has {metric_s:.1f} s, the records have {record_s:.1f} s")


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
        assert not status["serving"], status["users"]
