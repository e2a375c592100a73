"""Checks that the directories and backups which an earlier program writes on three machines open.

Usage: PYTHONPATH=clients/python python3 check_earlier_release.py OLD_PROGRAM NEW_PROGRAM
"""

import concurrent.futures
import shutil
import sys
import tempfile
import time
from pathlib import Path

from host_backups import create_backups, restore_backups
from lasting_cluster import SUBNET, USER_COUNT, Cluster, open_machines, write_scenario
from process_cluster import wait_until

POOL = """
[[populations]]
name = "pool"
external = true
count = 180
area = { lat_deg = 0, lon_deg = 10, radius_km = 30 }
"""
COMPARED_KEYS = ("admission", "min_rate_bps", "lat_deg", "lon_deg", "name", "fleet", "weight")


def start_machines(hosts):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(Cluster.start_cluster, hosts.values()))


def read_terminal(host, user):
    state = host.connect_client().transport.send_request("GET", f"/v1/terminals/{user}")
    return {key: state[key] for key in COMPARED_KEYS if key in state}


def create_terminals(host, has_customers):
    """Returns the state of each. An earlier machine reaches only its own terminals."""
    send_request = host.connect_client().transport.send_request
    states = {}
    for index in range(6):
        body = {"lat_deg": 0, "lon_deg": 9.8 + index / 16, "population": "pool"}
        if has_customers and index >= 3:
            body |= {"population": "customers", "name": f"{host.directory.name}{index}",
                     "fleet": "ships"}
        user = send_request("POST", "/v1/terminals", body)["user"]
        if index % 3:
            send_request("PUT", f"/v1/terminals/{user}/admission",
                         {"min_rate_bps": 64_000 * (index % 3 - 1)})
            wait_until(lambda: read_terminal(host, user)["admission"] == "admitted")
        states[user] = read_terminal(host, user)
    return states


def check_cluster(hosts, expected, region_count):
    start_machines(hosts)
    first = hosts["a"]
    wait_until(lambda: first.get_status()["registry"]["customers"] == len(expected))
    first.wait_until_healthy(
        USER_COUNT + sum(state["admission"] == "admitted" for state in expected.values()))
    for host in hosts.values():
        assert len(host.get_status()["regions"]) == region_count
        assert "harbour" in str(host.connect_client().transport.send_request("GET", "/v1/network"))
        for user, state in expected.items():
            actual = read_terminal(host, user)
            assert {key: actual[key] for key in state} == state, (user, actual, state)
    assert first.connect_client().create_terminal(0, 10).user not in expected


def check_release(old_program, new_program, directory):
    entries = ", ".join(f'{{ name = "{name}", address = "{SUBNET}.{index}" }}'
                        for index, name in enumerate("abc", 12))
    scenario = write_scenario(directory, f"hosts = [{entries}]", POOL)
    gateways = directory / "gateways.csv"
    gateways.write_text("name,zone,lat,lon\nharbour,b,1,11\n")
    with open_machines(old_program, directory, scenario, "abc", time.time() + 12) as hosts:
        first = hosts["a"]
        # Customers, splits and backups came in one release.
        has_backups = "backup" in first.run_program("--help").stdout
        start_machines(hosts)
        expected = {}
        # Without customers, only the machine of the pool's first terminal host creates terminals.
        for host in hosts.values() if has_backups else [hosts["c"]]:
            expected |= create_terminals(host, has_backups)
        if has_backups:
            first.run_command("split", "--region", 0)
        epoch = first.get_status()["epoch"] + 250
        for host in hosts.values():
            host.run_command("apply", "--gateways", gateways, "--epoch", epoch)
        first.wait_until_time(epoch / 10 + 1)
        if has_backups:
            create_backups(hosts, hosts)
        for host in hosts.values():
            host.run_command("down")
            host.program = new_program
        region_count = 2 if has_backups else 1
        check_cluster(hosts, expected, region_count)
        print(f"the directories have all {len(expected)} terminals", flush=True)
        for host in hosts.values():
            if not has_backups:
                shutil.copytree(host.directory / "before-upgrade",
                                host.directory.with_suffix(".backup"))
        restore_backups(hosts)
        check_cluster(hosts, expected, region_count)
        print(f"the backups have all {len(expected)} terminals")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        check_release(*(Path(path).resolve() for path in sys.argv[1:3]), Path(name))
