"""Unpacks the state directories that earlier versions have written."""

import shutil
from pathlib import Path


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
