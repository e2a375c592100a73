"""Scenarios and helpers for the tests that start node processes."""

import contextlib
import csv
import io
import subprocess
import time
from datetime import datetime, timezone
from pathlib import Path

TIMEOUT_S = 120
SMALL_NETWORK = """
shells = [{ satellites = 600, planes = 20 }]
gateways = [
  { name = "a", zone = "a", lat_deg = 38, lon_deg = -9 },
  { name = "b", zone = "b", lat_deg = 48, lon_deg = 2 },
  { name = "c", zone = "c", lat_deg = 42, lon_deg = 12 },
]
ground_cells = [{ name = "town", lat_deg = 41, lon_deg = -8, radius_km = 5 }]

[[populations]]
name = "town"
count = 200
min_rate_share = 0.3
min_rate_kbps = 128
arrival_s = [0, 0.5]
area = { lat_deg = 41, lon_deg = -8, radius_km = 30 }
"""
CELL_INDEX = 600
# The other counters depend on deadlines in real time, which a loaded machine can miss.
SAFETY_COUNTERS = ("double_grant", "stale_term", "version_regression", "overcommit", "link_limit")


def write_scenario(directory, duration_s, prefix=""):
    """Writes the small network, after the top-level keys in `prefix`, and returns the path."""
    path = directory / "scenario.toml"
    run_table = f"[run]\nduration_s = {duration_s}\nusers_per_host = 100\n"
    path.write_text(prefix + SMALL_NETWORK + run_table)
    return path


def format_time(unix_time_s):
    return datetime.fromtimestamp(unix_time_s, timezone.utc).isoformat()


def wait_until(condition, timeout_s=TIMEOUT_S):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {timeout_s} s"
        time.sleep(0.05)


@contextlib.contextmanager
def start_process(*arguments):
    """Yields a process with merged output, and kills it afterwards."""
    with subprocess.Popen(
        list(map(str, arguments)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def read_until(process, text):
    """Returns the first unread output line that contains `text`."""
    lines = []
    for line in process.stdout:
        if text in line:
            return line
        lines.append(line)
    raise AssertionError(f"the output ended without {text!r}:\n{''.join(lines)}")


def find_node_processes(output_directory):
    """Returns the pids of the supervised nodes of one run, by a name such as `gateway-0`."""
    pids = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = (path / "cmdline").read_text(errors="replace").split("\0")
            if "--supervised" in arguments and str(output_directory) in arguments:
                pids[f"{arguments[1]}-{arguments[4]}"] = int(path.name)
    return pids


def export_table(run_skylease, directory, table, *options):
    result = run_skylease("export", directory, table, *options)
    return list(csv.DictReader(io.StringIO(result.stdout)))
