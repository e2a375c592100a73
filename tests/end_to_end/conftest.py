"""Fixtures that several end-to-end test files share."""

import contextlib
import os
import time

import pytest

from lasting_cluster import SUBNET, Cluster, start_hosts, write_scenario
from process_cluster import format_time


@pytest.fixture
def make_hosts(program, tmp_path):
    """Returns a function from a start time to the clusters of four hosts, by name."""
    entries = [f'name = "edge", address = "{SUBNET}.11", roles = ["access_node", "terminal_host"]']
    entries += [f'name = "{name}", address = "{SUBNET}.{index}", zone = "{name}", '
                'roles = ["controller", "gateway"]' for index, name in enumerate("abc", start=12)]
    scenario = write_scenario(tmp_path, f"hosts = [{{ {' }, { '.join(entries)} }}]")
    key_file = tmp_path / "key"
    key_file.touch(mode=0o600)
    key_file.write_bytes(os.urandom(32))
    with contextlib.ExitStack() as stack:
        yield lambda start_time_s: {
            name: stack.enter_context(Cluster(
                program, tmp_path / name, scenario, "--host", name, "--key-file", key_file,
                "--start-time", format_time(start_time_s)))
            for name in ("edge", "a", "b", "c")
        }


@pytest.fixture
def serving_hosts(make_hosts):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    return hosts
