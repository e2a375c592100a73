"""Five launchers on loopback addresses, with 20 to 80 ms on every path between zones."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from skylease import Client

NAMES = "abcde"
SUBNET = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
SCENARIO_DIRECTORY = Path(__file__).resolve().parents[1] / "scenarios"
START_DELAY_S = 10


class Machine:
    def __init__(self, program: Path, directory: Path, up_arguments: list[Any]) -> None:
        self.name = directory.name
        self.program = program
        self.directory = directory
        self.up_arguments = up_arguments

    def run_command(self, name: str, *arguments: Any, statuses: tuple[int, ...] = (0,)) -> Any:
        command = [self.program, name, "--state", self.directory, "--json", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode not in statuses:
            raise RuntimeError(f"{name} on {self.name}: {result.stderr[-2000:]}")
        return json.loads(result.stdout or "null")

    def start_launcher(self) -> None:
        self.run_command("up", *self.up_arguments)

    def get_status(self) -> Any:
        return self.run_command("status", statuses=(0, 1))

    def get_url(self) -> str:
        return str(json.loads((self.directory / "api.json").read_text())["url"])

    def list_process_ids(self) -> list[int]:
        """Returns the launcher, then its nodes."""
        launcher_id = self.get_status()["launcher_pid"]
        paths = Path(f"/proc/{launcher_id}/task").glob("*/children")
        return [launcher_id, *(int(word) for path in paths for word in path.read_text().split())]


class Cluster:
    def __init__(self, machines: list[Machine], token: str) -> None:
        self.machines = machines
        self.token = token

    def connect_client(self, machine: Machine) -> Client:
        return Client(machine.get_url(), self.token, timeout_s=30)

    def find_registry_leader(self) -> Machine:
        index = self.machines[0].get_status()["registry"]["leader"].split(":")[1]
        return next(machine for machine in self.machines
                    if (machine.directory / f"data/registry-{index}").exists())

    def is_healthy(self) -> bool:
        status = self.machines[0].get_status()
        return bool(status["serving"] and not status["nodes_down"] and status["registry"]["leader"]
                    and status["registry"]["voting_count"] == len(NAMES))


def wait_until(condition: Callable[[], Any], timeout_s: float = 60) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"{condition} is false after {timeout_s} s")
        time.sleep(0.2)


def send_signal(process_ids: list[int], number: signal.Signals) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, number)


@contextlib.contextmanager
def run_cluster(program: Path, scenario_name: str, *options: Any) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        hosts = ", ".join(f'{{ name = "{host}", address = "{SUBNET}.{index}" }}'
                          for index, host in enumerate(NAMES, 1))
        scenario = directory / "registry.toml"
        scenario.write_text(f'include = ["{SCENARIO_DIRECTORY / scenario_name}"]\n'
                            f"hosts = [{hosts}]\nrelay = [{{ delay_ms = [20, 80] }}]\n")
        token = secrets.token_hex(32)
        for secret in "key", "token":
            (directory / secret).touch(mode=0o600)
            (directory / secret).write_text(token if secret == "token" else secrets.token_hex(32))
        start_time = datetime.fromtimestamp(int(time.time()) + START_DELAY_S, timezone.utc)
        machines = [
            Machine(program, directory / host, [
                scenario, "--host", host, "--key-file", directory / "key", "--token-file",
                directory / "token", "--start-time", f"{start_time:%Y-%m-%dT%H:%M:%SZ}", *options])
            for host in NAMES]
        executor = stack.enter_context(ThreadPoolExecutor(len(NAMES)))
        stack.callback(lambda: list(executor.map(
            lambda machine: machine.run_command("down", statuses=(0, 2, 3)), machines)))
        list(executor.map(Machine.start_launcher, machines))
        cluster = Cluster(machines, token)
        wait_until(cluster.is_healthy)
        yield cluster
