"""A small cluster for the tests of `up` and the commands that operate it."""

import concurrent.futures
import fcntl
import json
import os
import re
import signal
import subprocess

import skylease
from process_cluster import SAFETY_COUNTERS, TIMEOUT_S, find_node_processes, wait_until

USER_COUNT = 120
SATELLITE_COUNT = 48
SUBNET = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
REPLICAS = ["controller:0.0", "controller:0.1", "controller:0.2"]
# `up` starts every satellite. An equatorial ring covers the equator at all times with few of them.
NETWORK = f"""
element_files = [{{ path = "ring.csv" }}]
gateways = [
  {{ name = "a", zone = "a", lat_deg = 0, lon_deg = 9 }},
  {{ name = "b", zone = "b", lat_deg = 4, lon_deg = 22 }},
  {{ name = "c", zone = "c", lat_deg = -4, lon_deg = -2 }},
]
ground_cells = [{{ name = "town", lat_deg = 0, lon_deg = 10, radius_km = 15 }}]

[run]
start = 2025-01-01T00:00:00Z
duration_s = 1
users_per_host = {USER_COUNT // 2}

[[populations]]
name = "town"
count = {USER_COUNT}
min_rate_share = 0.5
min_rate_kbps = 128
arrival_s = [0, 0.5]
area = {{ lat_deg = 0, lon_deg = 10, radius_km = 30 }}
"""


def write_ring(path, anomaly_offset_deg=0, satellite_count=SATELLITE_COUNT):
    header = (
        "NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,"
        "ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n"
    )
    path.write_text(header + "".join(
        f"{index + 1},2025-01-01T00:00:00,13.7,0.0001,0.1,0,0,"
        f"{(index * 360 / SATELLITE_COUNT + anomaly_offset_deg) % 360},0\n"
        for index in range(satellite_count)
    ))
    return path


def write_scenario(directory, prefix="", suffix=""):
    write_ring(directory / "ring.csv")
    path = directory / "ring.toml"
    path.write_text(prefix + NETWORK + suffix)
    return path


class Cluster:
    """Runs commands on one state directory."""

    def __init__(self, program, state_directory, *up_arguments):
        self.program = program
        self.directory = state_directory
        self.up_arguments = up_arguments

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.run_program("down", "--state", self.directory, expected_statuses=(0, 2))

    def run_program(self, *arguments, expected_statuses=(0,)):
        result = subprocess.run([self.program, *map(str, arguments)], capture_output=True,
                                text=True, timeout=3 * TIMEOUT_S)
        assert result.returncode in expected_statuses, result.stdout[-3000:] + result.stderr
        return result

    def run_command(self, name, *arguments, expected_statuses=(0,)):
        """Returns the parsed output of the command with --json."""
        return json.loads(self.run_program(name, "--state", self.directory, "--json", *arguments,
                                           expected_statuses=expected_statuses).stdout)

    def read_error(self, name, *arguments, expected_status=2):
        return self.run_program(name, "--state", self.directory, *arguments,
                                expected_statuses=(expected_status,)).stderr

    def start_cluster(self, *arguments):
        return self.run_command("up", *self.up_arguments, *arguments)

    def connect_client(self):
        return skylease.Client.from_directory(self.directory)

    def crash_node(self, name, nodes_down=()):
        """Returns once the launcher has restarted the node."""
        old_pid = find_node_processes(self.directory)[name]
        os.kill(old_pid, signal.SIGKILL)
        wait_until(lambda: find_node_processes(self.directory).get(name) not in (None, old_pid))
        wait_until(lambda: self.get_status()["nodes_down"] == list(nodes_down))

    def kill_launcher(self):
        """A launcher that waits for its disk keeps its lock after its nodes have exited."""
        os.kill(self.get_status()["launcher_pid"], signal.SIGKILL)
        wait_until(lambda: not find_node_processes(self.directory))
        with open(self.directory / "launcher.lock", "rb") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_SH)

    def crash_launcher(self):
        self.kill_launcher()
        self.start_cluster()

    def get_status(self):
        return self.run_command("status", expected_statuses=(0, 1))

    def get_region(self):
        return self.get_status()["regions"][0]

    def wait_until_healthy(self, user_count=USER_COUNT):
        def is_healthy():
            status = self.get_status()
            users, region = status["users"], status["regions"][0]
            return (
                status["serving"] and not status["nodes_down"] and region["voting_count"] == 3
                and users["admitted"] == user_count
                and sum(each["user_count"] for each in status["regions"]) == user_count
                and users["minimums_served"] == users["minimums"]
            )

        wait_until(is_healthy)

    def wait_until_time(self, time_s):
        wait_until(lambda: self.get_status()["time_s"] >= time_s)

    def sum_final_metric(self, name):
        """Returns the sum over all node processes that have stopped in order."""
        values = [float(value) for path in self.directory.glob("logs/*.log")
                  for value in re.findall(rf" {name}=(\S+)", path.read_text())]
        assert values
        return sum(values)

    def read_window_reports(self, *other_directories):
        result = self.run_program("check", "--json", self.directory, *other_directories,
                                  expected_statuses=(0, 1, 3))
        reports = json.loads(result.stdout)["windows"]
        assert reports, result.stderr
        return reports

    def check_safety(self, *other_directories):
        """Returns the report of each window. A loaded machine can break the other promises."""
        reports = self.read_window_reports(*other_directories)
        for report in reports:
            assert not any(report["violations"][name] for name in SAFETY_COUNTERS), report
            # No deadline is involved in an answer that takes back or lowers an admission.
            assert not [example for example in report["violation_examples"]
                        if example["kind"] == "lost_admission"
                        and re.search("was (acknowledged|voided)", example["explanation"])]
        return reports


def make_joining_host(host_a, name="d", zone="a"):
    """`name` is one letter, which also determines the address."""
    arguments = [name if argument == "a" else argument for argument in host_a.up_arguments]
    return Cluster(host_a.program, host_a.directory.with_name(name), *arguments,
                   "--join", f"{SUBNET}.{12 + ord(name) - ord('a')}", "--zone", zone)


def start_hosts(hosts):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        statuses = list(executor.map(Cluster.start_cluster, hosts.values()))
    assert all(status["serving"] for status in statuses)
    hosts["edge"].wait_until_healthy()
