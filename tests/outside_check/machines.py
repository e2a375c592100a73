"""Five launchers on loopback addresses, and the faults and operations that act on them."""

import contextlib
import json
import os
import random
import secrets
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lasting_cluster import SUBNET, Cluster
from process_cluster import find_node_processes, format_time, wait_until

NAMES = "abcde"
HTTP_PORT = 18080
FAULT_DURATION_S = 6
SCENARIO = """
include = ["{ring}"]
hosts = [{hosts}]
relay = [{{ delay_ms = [20, 80] }}]
terminal_types = [{{ name = "small", receive_gain_db = -3, transmit_gain_db = -6 }}]
scheduler = {{ region_split_factor = 0, region_user_count = 120 }}

[[populations]]
name = "east"
count = 120
area = {{ lat_deg = 0, lon_deg = 100, radius_km = 30 }}
"""
GENERATED_USER_COUNT = 240


def write_secret(path):
    path.touch(mode=0o600)
    path.write_text(secrets.token_hex(32))


def get_address(name):
    return f"{SUBNET}.{ord(name) - ord('a') + 1}"


class Machines:
    """Each method in OPERATIONS returns once its fault or command has ended."""

    def __init__(self, program, upgraded_program, directory, ring_path):
        self.directory = directory
        self.upgraded_program = upgraded_program
        self.clusters = {}
        self.urls = {}
        self.lost_directories = []
        for secret in "key", "token", "read-token":
            write_secret(directory / secret)
        hosts = ", ".join(f'{{ name = "{name}", address = "{get_address(name)}" }}'
                          for name in NAMES)
        self.scenario = directory / "scenario.toml"
        self.scenario.write_text(SCENARIO.format(ring=ring_path, hosts=hosts))
        self.start_time_s = int(time.time()) + 8
        for name in NAMES:
            self.add_machine(program, name, self.scenario, "--start-time",
                             format_time(self.start_time_s))

    def add_machine(self, program, name, *arguments):
        self.urls[name] = f"http://{get_address(name)}:{HTTP_PORT}"
        self.clusters[name] = Cluster(
            program, self.directory / name, *arguments, "--host", name,
            "--key-file", self.directory / "key", "--token-file", self.directory / "token",
            "--read-token-file", self.directory / "read-token",
            "--http-address", get_address(name), "--http-port", HTTP_PORT)
        return self.clusters[name]

    def get_time_s(self):
        return time.time() - self.start_time_s

    def call_on_all(self, function):
        with ThreadPoolExecutor(len(self.clusters)) as executor:
            return list(executor.map(function, self.clusters.values()))

    def stop_all(self):
        self.call_on_all(lambda cluster: cluster.__exit__())

    def choose_machine(self):
        return random.choice(list(self.clusters.values()))

    def find_registry_leader(self):
        while not (leader := self.choose_machine().get_status()["registry"]["leader"]):
            time.sleep(0.2)
        return leader

    def choose_target(self):
        """Prefers the machine of the registry's leader."""
        index = self.find_registry_leader().split(":")[1]
        leaders = [cluster for cluster in self.clusters.values()
                   if f"registry-{index}" in find_node_processes(cluster.directory)]
        return random.choice([*leaders, self.choose_machine()])

    def wait_until_healthy(self):
        def is_healthy():
            status = self.choose_machine().get_status()
            groups = [status["registry"], *status["regions"]]
            return (status["serving"] and not status["nodes_down"]
                    and all(group["leader"] and group["voting_count"] == len(NAMES)
                            for group in groups))

        wait_until(is_healthy)

    def inject_fault(self, *arguments):
        self.choose_machine().run_command("fault", *arguments, f"duration_s={FAULT_DURATION_S}")
        time.sleep(FAULT_DURATION_S + 1)

    def erase_directory(self, cluster):
        self.lost_directories.append(self.directory / f"lost-{len(self.lost_directories)}")
        shutil.move(cluster.directory, self.lost_directories[-1])

    def kill_machine(self, erases_disk=False):
        cluster = self.choose_target()
        cluster.kill_launcher()
        if erases_disk:
            self.erase_directory(cluster)
        time.sleep(FAULT_DURATION_S)
        cluster.start_cluster()
        return cluster.directory.name

    def revert_machine(self):
        """Restarts a machine from its directory of 10 s earlier."""
        cluster = self.choose_target()
        copy = self.directory / "old-directory"
        cluster.kill_launcher()
        shutil.copytree(cluster.directory, copy, symlinks=True,
                        ignore=shutil.ignore_patterns("*.socket"))
        cluster.start_cluster()
        time.sleep(10)
        cluster.kill_launcher()
        self.erase_directory(cluster)
        shutil.move(copy, cluster.directory)
        cluster.start_cluster()
        return cluster.directory.name

    def replace_machine(self):
        return self.kill_machine(erases_disk=True)

    def pause_machine(self):
        cluster = self.choose_target()
        pids = [cluster.get_status()["launcher_pid"],
                *find_node_processes(cluster.directory).values()]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(FAULT_DURATION_S)
        finally:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)
        return cluster.directory.name

    def cut_machine(self):
        name = self.choose_target().directory.name
        self.inject_fault("cut", f"host:{name}")
        return name

    def kill_leaders(self):
        self.inject_fault("kill", self.find_registry_leader(), "leader:town", "disk=empty")

    def fill_disks(self):
        self.inject_fault("full_disk", self.find_registry_leader(), "leader:east")

    def slow_disks(self):
        self.inject_fault("slow_disk", self.find_registry_leader(), "leader:town", "sync_ms=3000")

    def kill_registry(self):
        self.inject_fault("kill", "registry:*")

    def kill_satellite(self):
        self.inject_fault("kill", "busiest:town")

    def crash_all(self):
        self.call_on_all(Cluster.kill_launcher)
        self.call_on_all(Cluster.start_cluster)

    def split_region(self):
        regions = self.choose_machine().get_status()["regions"]
        index = max(range(len(regions)), key=lambda index: regions[index]["user_count"])
        self.choose_machine().run_command("split", "--region", index)
        return index

    def upgrade_machines(self):
        for name, cluster in self.clusters.items():
            cluster.run_command("drain", f"host:{name}")
            cluster.run_command("down")
            cluster.program = self.upgraded_program
            cluster.start_cluster()
            cluster.run_command("drain", "--undo", f"host:{name}")
            self.wait_until_healthy()
            wait_until(lambda: all(host["served_by"] == host["name"]
                                   for host in cluster.get_status()["customer_hosts"]))

    def restart_nodes(self):
        """One command restarts the nodes of all machines."""
        self.choose_machine().run_command("restart", "controller:*", "registry:*", "gateway:*",
                                          "api_agent:*")

    def replace_replicas(self):
        self.choose_machine().run_command("replace", "controller:0.*", "registry:*")

    def apply_gateway(self):
        path = self.directory / "gateways.csv"
        path.write_text(f"name,lat_deg,lon_deg\nadded-{self.get_time_s():.0f},2,60\n")
        epoch = round(10 * self.get_time_s()) + 220
        self.choose_machine().run_command("apply", "--gateways", path, "--epoch", epoch)
        time.sleep(max(0, epoch / 10 + 2 - self.get_time_s()))

    def rotate_keys(self):
        write_secret(self.directory / "key")
        self.call_on_all(lambda cluster: cluster.run_command("rotate-keys"))
        wait_until(lambda: not self.choose_machine().get_status()["rotating_keys"])

    def join_machine(self):
        name = chr(ord("a") + len(self.clusters))
        program = self.clusters["a"].program
        self.add_machine(program, name, "--peer", get_address("a"), "--join", get_address(name),
                         "--roles", "controller,terminal-host").start_cluster()
        self.choose_machine().run_command("move", "controller:0.1", "--to", name,
                                          expected_statuses=(0, 2))

    def write_backup(self):
        path = self.directory / f"backup-{self.get_time_s():.0f}"
        self.choose_machine().run_command("backup", "--output", path)
        return path

    def restore_backup(self, path):
        self.call_on_all(Cluster.kill_launcher)
        for name, cluster in self.clusters.items():
            self.erase_directory(cluster)
            cluster.run_command("restore", path, "--host", name)
        self.call_on_all(Cluster.start_cluster)

    def read_check_report(self):
        directories = [cluster.directory for cluster in self.clusters.values()]
        result = self.clusters["a"].run_program("check", "--json", *directories,
                                                expected_statuses=(0, 1, 3))
        return json.loads(result.stdout)


OPERATIONS = [
    "kill_satellite", "kill_leaders", "kill_machine", "split_region", "pause_machine",
    "fill_disks", "replace_machine", "revert_machine", "cut_machine", "slow_disks", "kill_registry",
    "upgrade_machines", "restart_nodes", "replace_replicas", "apply_gateway", "rotate_keys",
    "join_machine", "crash_all",
]
