"""The cluster as a system service: signals, the service's user and the shipped systemd unit."""

import contextlib
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import TIMEOUT_S, find_node_processes, wait_until
from test_monitoring import run_prometheus

REPOSITORY = Path(__file__).resolve().parents[2]
SERVICE_USER = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


@contextlib.contextmanager
def run_launcher(cluster, command, **options):
    """Yields the process once the cluster is healthy, and expects SIGTERM to stop it in order."""
    def is_serving():
        assert process.poll() is None
        return cluster.run_program("status", "--state", cluster.directory,
                                   expected_statuses=(0, 1, 2, 3)).returncode == 0

    with subprocess.Popen(command, **options) as process:
        try:
            wait_until(is_serving)
            cluster.wait_until_healthy()
            yield process
            process.terminate()
            assert process.wait(TIMEOUT_S) == 0
        finally:
            process.kill()


def test_sighup_stops_neither_the_launcher_nor_a_node(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        launcher_pid = cluster.start_cluster()["launcher_pid"]
        nodes = find_node_processes(cluster.directory)
        for pid in launcher_pid, *nodes.values():
            os.kill(pid, signal.SIGHUP)
        cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
        assert find_node_processes(cluster.directory) == nodes


def test_launcher_survives_the_reader_of_its_log(program, tmp_path):
    cluster = Cluster(program, tmp_path / "state")
    command = [program, "up", write_scenario(tmp_path), "--state", cluster.directory,
               "--foreground", "--no-http"]
    with run_launcher(cluster, command, stderr=subprocess.PIPE) as process:
        process.stderr.close()
        cluster.crash_node("gateway-0")  # The launcher logs this.


@pytest.fixture
def public_directory():
    """Unlike tmp_path, other users can enter it."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        yield Path(name)


@needs_root
@pytest.mark.parametrize("owned_name", ["restored", "backup"])
def test_service_user_starts_what_root_has_restored(program, public_directory, owned_name):
    backup, restored = public_directory / "backup", public_directory / "restored"
    with Cluster(program, public_directory / "state", write_scenario(public_directory)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.run_command("backup", "--output", backup)
    (public_directory / owned_name).mkdir(exist_ok=True)
    os.chown(public_directory / owned_name, SERVICE_USER, SERVICE_USER)
    cluster = Cluster(program, restored)
    cluster.run_command("restore", backup)
    assert {path.stat().st_uid for path in [restored, *restored.rglob("*")]} == {SERVICE_USER}
    assert "run the command as its owner" in cluster.read_error("up")
    command = [shutil.copy(program, public_directory), "up", "--state", restored, "--foreground",
               "--no-http"]
    with run_launcher(cluster, command, user=SERVICE_USER, group=SERVICE_USER, cwd="/"):
        assert cluster.get_status()["users"]["admitted"] == USER_COUNT


@needs_root
def test_up_names_the_owner_of_a_foreign_directory(program, public_directory):
    command = [shutil.copy(program, public_directory), "up", "--state", public_directory]
    result = subprocess.run(command, user=SERVICE_USER, capture_output=True, text=True)
    assert result.returncode == 2
    assert f"chown -R {SERVICE_USER} {public_directory}" in result.stderr


class ServiceUnit:
    """Runs the commands of the shipped unit, with its paths in `directory` and on a free port."""

    def __init__(self, program, directory):
        self.cluster = Cluster(program, directory / "state")
        self.cluster.directory.mkdir()
        self.scenario = write_scenario(directory).rename(directory / "network.toml")
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        self.text = (REPOSITORY / "systemd/skylease.service").read_text()
        for old, new in [("\\\n", " "), ("/usr/bin/skylease", program), ("8470", self.port),
                         ("/etc/skylease", directory), ("/var/lib/skylease", directory / "state")]:
            self.text = self.text.replace(old, str(new))

    def start_service(self, **options):
        *preparations, command = map(
            shlex.split, re.findall(r"^ExecStart(?:Pre)?=\+?(.*)", self.text, re.MULTILINE))
        for preparation in preparations:
            subprocess.run(preparation, check=True)
        return run_launcher(self.cluster, command, **options)


def test_unit_resumes_after_an_edit_of_the_scenario(program, tmp_path):
    unit = ServiceUnit(program, tmp_path)
    with unit.start_service():
        unit.scenario.write_text(unit.scenario.read_text().replace(f"= {USER_COUNT}", "= 7"))
    with (tmp_path / "log").open("w") as log, unit.start_service(stderr=log):
        assert unit.cluster.get_status()["users"]["admitted"] == USER_COUNT
    assert re.search("warning: .*network.toml or its input files differ",
                     (tmp_path / "log").read_text())


def test_shipped_prometheus_file_scrapes_the_restarted_unit(program, tmp_path):
    unit = ServiceUnit(program, tmp_path)
    with unit.start_service():
        token_path = shutil.copy(tmp_path / "api.read-token", tmp_path / "first-token")
    with unit.start_service(), run_prometheus(tmp_path, unit.port, token_path) as query_values:
        wait_until(lambda: query_values("up") == [1])
