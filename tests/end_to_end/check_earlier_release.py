"""Checks that the directories, backups and histories which an earlier program writes open whole.

Example: PYTHONPATH=clients/python python3 check_earlier_release.py OLD_PROGRAM NEW_PROGRAM 3
"""

import argparse
import concurrent.futures
import contextlib
import csv
import shutil
import tempfile
import time
from pathlib import Path

from lasting_cluster import SUBNET, USER_COUNT, Cluster, open_machines, write_scenario
from process_cluster import wait_until

POOL = """
[[populations]]
name = "pool"
external = true
count = 180
area = { lat_deg = 0, lon_deg = 10, radius_km = 30 }
"""
COMPARED_KEYS = ("admission", "min_rate_bps", "lat_deg", "lon_deg", "name", "fleet", "weight",
                 "priority", "demand_bps", "min_uplink_bps")
COMPARED_TABLES = ("admissions", "demand", "external", "links", "grants", "plans", "epochs")


class Release:
    """The features of the program that runs on `host`."""

    def __init__(self, host):
        # Customers, splits and backups came in one release.
        self.has_backups = "backup" in host.run_program("--help").stdout
        self.has_cluster_backups = self.has_backups and "--host" in host.run_program(
            "restore", "--help").stdout.split()
        state = send_request(host, "GET", "/v1/terminals/0")
        self.has_classes = "priority" in state
        # So did the uplink, bookings and service records.
        self.has_bookings = "min_uplink_bps" in state


def send_request(host, *arguments):
    return host.connect_client().transport.send_request(*arguments)


def start_machines(hosts):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(Cluster.start_cluster, hosts.values()))


def stop_machines(hosts):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda host: host.run_command("down"), hosts.values()))


def read_terminal(host, user):
    state = send_request(host, "GET", f"/v1/terminals/{user}")
    return {key: state[key] for key in COMPARED_KEYS if key in state}


def create_terminals(host, release):
    """Returns the state of each. An earlier machine reaches only its own terminals."""
    states = {}
    for index in range(6):
        body = {"lat_deg": 0, "lon_deg": 9.8 + index / 16, "population": "pool"}
        if release.has_backups and index >= 3:
            body |= {"population": "customers", "name": f"{host.directory.name}{index}",
                     "fleet": "ships"}
        user = send_request(host, "POST", "/v1/terminals", body)["user"]
        send_request(host, "PUT", f"/v1/terminals/{user}/demand", {"demand_bps": 1000 * index})
        if index % 3:
            terms = {"min_rate_bps": 64_000 * (index % 3 - 1)}
            if release.has_classes:
                terms |= {"priority": index % 3, "weight": index}
            if release.has_bookings and index == 5:
                terms["min_uplink_bps"] = 32_000
            send_request(host, "PUT", f"/v1/terminals/{user}/admission", terms)
            wait_until(lambda: read_terminal(host, user)["admission"] == "admitted")
        states[user] = read_terminal(host, user)
    return states


def create_booking(host, user):
    start_s = host.get_status()["time_s"] + 3600
    host.connect_client().create_booking(user, {"min_rate_bps": 256_000}, {"waypoints": [
        {"time_s": start_s + 3600 * index, "lat_deg": 0, "lon_deg": 12 + index}
        for index in range(2)]})


def read_bookings(host):
    return send_request(host, "GET", "/v1/bookings")["bookings"]


def read_served_s(host):
    return host.connect_client().get_fleet_usage("ships").totals.served_s


def export_history(hosts):
    directories = [host.directory for host in hosts.values()]
    return {table: list(csv.DictReader(
        hosts["a"].run_program("export", *directories, table).stdout.splitlines()))
        for table in COMPARED_TABLES}


def check_history(hosts, expected):
    """The earliest programs export only the last window, and later ones have more columns."""
    for table, rows in export_history(hosts).items():
        assert expected[table], table
        columns = list(expected[table][0])
        actual = {tuple(row[column] for column in columns) for row in rows}
        # A link that was open at the end of the history ends at `down` once a window follows.
        missing = [row for row in expected[table]
                   if row.get("end_ms") != "" and tuple(row.values()) not in actual]
        assert not missing, (table, len(missing), missing[:3])
    check_safety(hosts)


def check_safety(hosts):
    first, *others = hosts.values()
    first.check_safety(*(host.directory for host in others))


def write_state(hosts, release, directory):
    """Returns what every later start must show."""
    first = hosts["a"]
    expected = {"terminals": {}, "region_count": 1 + release.has_backups}
    # Without customers, only the machine of the pool's first terminal host creates terminals.
    for host in hosts.values() if release.has_backups else [hosts[max(hosts)]]:
        expected["terminals"] |= create_terminals(host, release)
    if release.has_backups:
        first.run_command("split", "--region", 0)
    gateways = directory / "gateways.csv"
    gateways.write_text("name,zone,lat,lon\nharbour,b,1,11\n")
    epoch = first.get_status()["epoch"] + 250
    for host in hosts.values():
        host.run_command("apply", "--gateways", gateways, "--epoch", epoch)
    first.wait_until_time(epoch / 10 + 1)
    if release.has_bookings:
        create_booking(first, max(expected["terminals"]))
        expected |= {"bookings": read_bookings(first), "served_s": read_served_s(first)}
        assert expected["bookings"] and expected["served_s"]
    return expected


def check_cluster(hosts, expected):
    start_machines(hosts)
    first, terminals = hosts["a"], expected["terminals"]
    wait_until(lambda: first.get_status()["registry"]["customers"] == len(terminals))
    first.wait_until_healthy(
        USER_COUNT + sum(state["admission"] == "admitted" for state in terminals.values()))
    for host in hosts.values():
        assert len(host.get_status()["regions"]) == expected["region_count"]
        assert "harbour" in str(send_request(host, "GET", "/v1/network"))
        for user, state in terminals.items():
            actual = read_terminal(host, user)
            assert {key: actual[key] for key in state} == state, (user, actual, state)
        if "bookings" in expected:
            assert read_bookings(host) == expected["bookings"]
            wait_until(lambda: read_served_s(host) >= expected["served_s"])
    terminal = first.connect_client().create_terminal(0, 10)
    assert terminal.user not in terminals
    assert terminal.request_admission(min_rate_bps=64_000).admission == "admitted"
    stop_machines(hosts)


def get_backup_path(host):
    return host.directory.with_suffix(".backup")


def restore_machines(hosts, release):
    for name, host in hosts.items():
        if not release.has_backups:
            shutil.copytree(host.directory / "before-upgrade", get_backup_path(host))
        shutil.rmtree(host.directory)
        if release.has_cluster_backups and len(hosts) > 1:
            host.run_command("restore", get_backup_path(hosts["a"]), "--host", name)
        else:
            host.run_command("restore", get_backup_path(host))


@contextlib.contextmanager
def open_hosts(program, directory, machine_count):
    if machine_count == 1:
        with Cluster(program, directory / "a", write_scenario(directory, suffix=POOL)) as host:
            yield {"a": host}
        return
    entries = ", ".join(f'{{ name = "{name}", address = "{SUBNET}.{index}" }}'
                        for index, name in enumerate("abc", 12))
    scenario = write_scenario(directory, f"hosts = [{entries}]", POOL)
    with open_machines(program, directory, scenario, "abc", time.time() + 12) as hosts:
        yield hosts


def check_release(hosts, new_program, directory):
    start_machines(hosts)
    release = Release(hosts["a"])
    print("features:", vars(release), flush=True)
    expected = write_state(hosts, release, directory)
    if release.has_backups:
        for host in [hosts["a"]] if release.has_cluster_backups else hosts.values():
            host.run_command("backup", "--output", get_backup_path(host))
    stop_machines(hosts)
    history = export_history(hosts)
    for host in hosts.values():
        host.program = new_program
    check_history(hosts, history)
    print(f"the history has all {sum(map(len, history.values()))} rows", flush=True)
    check_cluster(hosts, expected)
    check_history(hosts, history)
    print(f"the directories have all {len(expected['terminals'])} terminals", flush=True)
    restore_machines(hosts, release)
    check_cluster(hosts, expected)
    check_safety(hosts)
    print(f"the backups have all {len(expected['terminals'])} terminals")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("new_program", type=Path)
    parser.add_argument("machine_count", type=int, choices=[1, 3], nargs="?", default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, open_hosts(
            arguments.old_program.resolve(), Path(name), arguments.machine_count) as hosts:
        check_release(hosts, arguments.new_program.resolve(), Path(name))


if __name__ == "__main__":
    main()
