"""Unpacks the state directories that earlier versions have written."""

import contextlib
import json
import os
import shutil
import time
from pathlib import Path

import pytest
import skylease

from lasting_cluster import SUBNET, USER_COUNT, Cluster
from process_cluster import format_time, wait_until

STORED_SUBNET = "127.255.0"


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def unpack_archive(name, directory):
    shutil.unpack_archive(Path(__file__).with_name(name), directory)


def set_start_time(state_directory, start_time_s):
    """The last ServiceState.start_time_us holds, which makes a test independent of the date."""
    with open(state_directory / "cluster/state.bin", "ab") as file:
        file.write(b"\x20" + encode_varint(2 * round(start_time_s * 1e6)))  # A sint64.


def read_state_version(state_directory):
    tag, version = (state_directory / "cluster/state.bin").read_bytes()[:2]
    assert tag == 8
    return version


def read_expected_terminals(directory):
    return json.loads((directory / "terminals.json").read_text())


def wait_for_import(cluster, expected):
    def is_imported():
        registry = cluster.get_status()["registry"]
        return registry["customers"] == len(expected) and registry["importing_hosts"] == 0

    wait_until(is_imported)
    admitted_count = sum(each["admission"] in ("admitted", "suspended") for each in expected)
    cluster.wait_until_healthy(USER_COUNT + admitted_count)
    states = list(cluster.connect_client().list_terminals())
    assert [{key: getattr(state, key) for key in expected[0]} for state in states] == expected
    assert cluster.get_status()["registry"]["users_without_row"] == 0


def check_changes(cluster, expected):
    """The last identifier of each host is that of a deleted terminal."""
    client = cluster.connect_client()
    with pytest.raises(skylease.ApiError, match="already has this name"):
        client.create_terminal(0, 10, name=expected[0]["name"])
    users = [state.user for state in client.create_terminals([{"lat_deg": 0, "lon_deg": 10}] * 6)]
    assert not set(users) & {each["user"] + offset for each in expected for offset in (0, 1)}
    client.delete_terminals(users + [each["user"] for each in expected])
    cluster.wait_until_healthy()


@contextlib.contextmanager
def open_stored_hosts(program, directory):
    """Yields the clusters of the hosts a, b and c, by name, with a new key and start time."""
    start_time_s = round(time.time() - 60, 3)
    key_file = directory / "key"
    key_file.touch(mode=0o600)
    key_file.write_bytes(os.urandom(32))
    with contextlib.ExitStack() as stack:
        hosts = {}
        for name in "abc":
            set_start_time(directory / name, start_time_s)
            path = directory / name / "scenario.bin"
            path.write_text(path.read_text().replace(STORED_SUBNET, SUBNET))
            (directory / name / "cluster/previous.keys").unlink(missing_ok=True)
            hosts[name] = stack.enter_context(Cluster(
                program, directory / name, "--host", name, "--key-file", key_file,
                "--start-time", format_time(start_time_s)))
        yield hosts
