"""Starts the cluster of lasting_cluster.py for one test, and reads its metrics and reports."""

import collections
import contextlib

import pytest
import skylease
from lasting_cluster import Cluster, write_scenario
from process_cluster import export_table, wait_until

NO_SPLITS = "scheduler.region_split_factor = 0\n"
TWO_REGIONS = {
    "prefix": NO_SPLITS + "scheduler.region_user_count = 120\n",
    "suffix": '[[populations]]\nname = "east"\ncount = 120\n'
              "area = { lat_deg = 0, lon_deg = 100, radius_km = 30 }\n",
}


@contextlib.contextmanager
def start_ring(program, directory, prefix=NO_SPLITS, suffix=""):
    """Yields the cluster and its client."""
    scenario = write_scenario(directory, prefix, suffix)
    with Cluster(program, directory / "state", scenario) as cluster:
        cluster.start_cluster()
        yield cluster, cluster.connect_client()


def wait_for_registry(cluster):
    """Returns the registry's status once it has a leader, three voters and no import."""
    registry = {}

    def is_ready():
        registry.update(cluster.get_status()["registry"])
        return registry["voting_count"] == 3 and registry["importing_hosts"] == 0

    wait_until(is_ready)
    return registry


def create_users(client, count, lon_deg, **terms):
    """Returns the admitted users of `count` new terminals on the equator."""
    states = client.create_terminals(
        [{"lat_deg": 0, "lon_deg": lon_deg, "admission": terms}] * count)
    client.wait_for_answers(timeout_s=60)
    return sorted({state.user for state in states} & list_users(client, "admitted"))


def list_users(client, admission):
    return {state.user for state in client.list_terminals(admission=admission)}


def move_users(client, users, lat_deg, lon_deg):
    client.update_terminals(
        {"user": user, "lat_deg": lat_deg, "lon_deg": lon_deg} for user in users)


def fail_without_commit(change, *arguments, **keywords):
    """Calls `change`, and asserts that it gets status 503 because the registry has no quorum."""
    with pytest.raises((skylease.ApiError, skylease.BatchError), match="503.*registry"):
        change(*arguments, **keywords)


def run_for(cluster, duration_s):
    cluster.wait_until_time(cluster.get_status()["time_s"] + duration_s)


def export_user_rows(run_skylease, cluster, table, user):
    cluster.run_command("down")
    rows = export_table(run_skylease, cluster.directory, table)
    return [row for row in rows if int(row["user"]) == user]


def read_samples(client, prefix):
    """Returns the value of each series of /metrics that starts with `prefix`."""
    with client.transport.open_response("GET", "/metrics") as response:
        lines = response.read().decode().splitlines()
    return [float(line.split()[-1]) for line in lines if line.startswith(prefix)]


def sum_report_counters(cluster, key):
    """Stops the cluster, and sums the counters under `key` over the reports of all windows."""
    cluster.run_command("down")
    return sum((collections.Counter(report[key]) for report in cluster.read_window_reports()),
               collections.Counter())
