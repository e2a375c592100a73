"""An outage stays visible although its terminals recorded nothing."""

import contextlib
import csv
import json
import re
import shutil
import time
from datetime import datetime

from lasting_cluster import SUBNET, USER_COUNT, open_machines, start_hosts, write_scenario
from process_cluster import wait_until
from ring_cluster import create_users, read_samples, start_ring

MINIMUM_COUNT = USER_COUNT // 2
USERS_PER_CUSTOMER_HOST = 1_000_000


def wait_for_duration(cluster, duration_s):
    cluster.wait_until_time(cluster.get_status()["time_s"] + duration_s)


def admit_minimum(client, machine_index):
    """Returns a user on the customer host of that machine. The registry fills both hosts evenly."""
    while True:
        terminal = client.create_terminal(0, 10)
        if (terminal.user - USER_COUNT) // USERS_PER_CUSTOMER_HOST == machine_index:
            assert terminal.request_admission(128_000).admission == "admitted"
            return terminal.user


def export_unknown_outages(cluster, *arguments):
    """Returns the user, start and end in seconds of each row, and the standard error."""
    result = cluster.run_program("export", *arguments, "outages")
    return [(int(row["user"]) if row["user"] else None, float(row["start_ms"]) / 1000,
             float(row["end_ms"] or "inf") / 1000)
            for row in csv.DictReader(result.stdout.splitlines())
            if row["cause"] == "no_history"], result.stderr


def read_takeover_time_s(cluster):
    """Returns the cluster time at which the machine's only standby first served."""
    [path] = cluster.directory.glob("logs/terminal-host-*-standby-*.log")
    log = path.read_text()
    start = re.search(r"^\[(.*?)\].* started at (\S+) s", log, re.MULTILINE)
    takeover = re.search(r"^\[(.*?)\].* serving under assignment", log, re.MULTILINE)
    delay = datetime.fromisoformat(takeover[1]) - datetime.fromisoformat(start[1])
    return float(start[2]) + delay.total_seconds()


def read_verdict(cluster, *directories):
    """On busy cores, a missed deadline can outrank the missing history."""
    result = cluster.run_program("check", "--json", *directories, expected_statuses=(1, 3))
    return json.loads(result.stdout)


@contextlib.contextmanager
def start_machines(program, directory):
    """Yields `edge`, which has every role, and `remote`, which has only terminal hosts."""
    scenario = write_scenario(directory, f"""hosts = [
        {{ name = "edge", address = "{SUBNET}.31" }},
        {{ name = "remote", address = "{SUBNET}.32", roles = ["terminal_host"] }}]""")
    with open_machines(program, directory, scenario, ("edge", "remote"),
                       time.time() + 3) as machines:
        start_hosts(machines)
        yield machines.values()


def test_outage_of_a_lost_machine_is_reported(program, tmp_path):
    with start_machines(program, tmp_path) as (edge, remote):
        survivor, ship = (admit_minimum(edge.connect_client(), index) for index in range(2))
        edge.wait_until_healthy(USER_COUNT + 2)
        wait_for_duration(edge, 1)
        remote.kill_launcher()
        # `status` waits for the dead nodes, so this time can follow the takeover.
        loss_s = edge.get_status()["time_s"]
        shutil.rmtree(remote.directory)
        wait_until(lambda: edge.get_status()["users"]["minimums_served"] == MINIMUM_COUNT // 2 + 2)
        takeover_s = edge.get_status()["time_s"]
        wait_for_duration(edge, 3)

        exported = edge.run_program("export", edge.directory, "grants", "--users", survivor)
        assert f"\n{survivor}," in exported.stdout and "machine remote" in exported.stderr
        assert export_unknown_outages(edge, "--users", survivor, edge.directory)[0] == []
        [(user, start_s, end_s)], _ = export_unknown_outages(edge, "--users", ship, edge.directory)
        assert user is None and start_s <= loss_s and end_s >= loss_s + 3
        assert "machine remote" in edge.run_program(
            "explain", edge.directory, "--user", USER_COUNT - 1, expected_statuses=(2,)).stderr
        assert "machine remote" in edge.run_program(
            "explain", edge.directory, "--user", ship).stdout
        assert not read_verdict(edge, edge.directory)["valid"]

        edge.run_command("backup", "--output", tmp_path / "backup")
        remote.run_command("restore", tmp_path / "backup", "--replace-host", "remote")
        return_s = edge.get_status()["time_s"]
        remote.start_cluster()
        edge.wait_until_healthy(USER_COUNT + 2)
        wait_for_duration(edge, 1)
        directories = edge.directory, remote.directory
        outages, _ = export_unknown_outages(edge, *directories)
        assert sum(start_s <= loss_s and end_s >= return_s
                   for _, start_s, end_s in outages) == MINIMUM_COUNT // 2
        # A standby has served the customer since its takeover.
        [(start_s, end_s)] = [times for user, *times in outages if user == ship]
        assert start_s <= loss_s and end_s <= takeover_s + 0.1
        # The outage ends with the epoch in which the standby starts to serve.
        assert -0.1 <= end_s - read_takeover_time_s(edge) <= 0.2
        assert any("was replaced" in gap
                   for gap in read_verdict(edge, *directories)["recording_gaps"])
        read_verdict(edge, *directories, "--at", loss_s + 1)


def test_status_counts_the_users_of_a_lost_machine(program, tmp_path):
    with start_machines(program, tmp_path) as (edge, remote):
        admit_minimum(remote.connect_client(), 1)
        edge.wait_until_healthy(USER_COUNT + 1)
        remote.kill_launcher()
        client = edge.connect_client()

        def has_expected_counts():
            users = edge.get_status()["users"]
            status = client.transport.send_request("GET", "/v1/status")
            return (
                users["admitted"] == status["admitted_users"] == USER_COUNT + 1
                and users["minimums"] == status["min_rate_users"] == MINIMUM_COUNT + 1
                and users["minimums_unknown"] == status["min_rate_users_unknown"]
                == MINIMUM_COUNT // 2
                and users["minimums_served"] == status["min_rate_users_served"]
                == MINIMUM_COUNT // 2 + 1
                and read_samples(client, "skylease_cluster_min_rate_users ") == [MINIMUM_COUNT + 1]
            )

        wait_until(has_expected_counts)
        wait_until(lambda: "31 of 61 minimums served (30 unknown)" in edge.run_program(
            "status", "--state", edge.directory, expected_statuses=(0, 1)).stdout)
        edge.run_command("fault", "kill", "controller:*")
        status = edge.get_status()
        assert not status["users"]["complete"]
        assert status["regions"][0]["term"] is status["regions"][0]["user_count"] is None


def test_full_stop_is_an_outage_of_every_minimum(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        [ship, released] = create_users(client, 2, 10, min_rate_bps=128_000)
        client.delete_terminal(released)
        cluster.wait_until_healthy(USER_COUNT + 1)
        wait_for_duration(cluster, 1)
        cluster.run_command("down")
        assert export_unknown_outages(cluster, cluster.directory)[0] == []
        time.sleep(1)
        cluster.start_cluster()
        wait_for_duration(cluster, 1)
        outages, _ = export_unknown_outages(cluster, cluster.directory)
        users = {user for user, start_s, end_s in outages if end_s - start_s > 1}
        assert len(users) == len(outages) == MINIMUM_COUNT + 1
        assert ship in users and released not in users
        assert not read_verdict(cluster, cluster.directory)["verdict"].startswith("PASSED")
