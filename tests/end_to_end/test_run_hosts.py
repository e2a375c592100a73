"""`skylease run --host`, with one loopback address per machine."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import time

import pytest

from process_cluster import (
    SAFETY_COUNTERS, TIMEOUT_S, find_node_processes, format_time, read_until, start_process,
    wait_until, write_scenario,
)

HOST_NAMES = ("edge", "a", "b", "c")
FAULTS = """
faults = [
  { at_s = 2, action = "kill", target = ["host_of:leader:town", "busiest:town"], duration_s = 1 },
  { at_s = 11, action = "pause", target = "leader:town", duration_s = 0.1 },
]
"""


@pytest.fixture
def make_arguments(tmp_path):
    """Returns a function from a host name to the arguments of that host's command."""
    # Addresses that depend on the pid keep concurrent test runs apart.
    subnet = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
    hosts = [f'name = "edge", address = "{subnet}.1", roles = ["access_node", "terminal_host"]']
    for index, name in enumerate(HOST_NAMES[1:], start=2):
        hosts.append(
            f'name = "{name}", address = "{subnet}.{index}", zone = "{name}", '
            'roles = ["controller", "gateway"]'
        )
    host_table = "hosts = [" + ", ".join(f"{{ {host} }}" for host in hosts) + "]"
    scenario = write_scenario(tmp_path, 12, host_table + FAULTS)
    key_file = tmp_path / "key"
    key_file.touch(mode=0o600)
    key_file.write_bytes(os.urandom(32))
    default_start_time = format_time(time.time() + 8)

    def make_host_arguments(name, start_time=default_start_time):
        return ["run", scenario, "--output", tmp_path / name, "--host", name,
                "--key-file", key_file, "--start-time", start_time]

    return make_host_arguments


def read_faults(directory):
    return json.loads((directory / "run.json").read_text())["faults"]


def test_hosts_agree_on_selectors_and_rejoin(program, run_skylease, make_arguments, tmp_path):
    with contextlib.ExitStack() as stack:
        def start_host(name):
            return stack.enter_context(start_process(program, *make_arguments(name)))

        launchers = {name: start_host(name) for name in HOST_NAMES}
        targets = {read_until(each, "fault: kill").split("kill")[1] for each in launchers.values()}
        assert len(targets) == 1
        assert "cannot bind" in run_skylease(*make_arguments("b"), expected_status=2).stderr

        read_until(launchers["b"], "fault ended")
        read_until(launchers["b"], "running")
        launchers["b"].kill()
        launchers["b"].wait()
        wait_until(lambda: not find_node_processes(tmp_path / "b"))
        old_history = {path: path.read_bytes() for path in (tmp_path / "b/history").iterdir()}
        time.sleep(1)
        launchers["b"] = start_host("b")
        read_until(launchers["b"], "as a restart")
        for launcher in launchers.values():
            assert launcher.wait(TIMEOUT_S) == 0, launcher.stdout.read()

    assert all(path.read_bytes() == contents for path, contents in old_history.items())
    (controller_log,) = (tmp_path / "b/logs").glob("controller-*")
    assert controller_log.read_text().count("first_start=true") == 1
    assert "voting=1" in controller_log.read_text()

    directories = [tmp_path / name for name in HOST_NAMES]
    faults = [fault for directory in directories for fault in read_faults(directory)]
    # The schedule kills a satellite and the three nodes of one host; host b lost its three too.
    assert sorted(fault["action"] for fault in faults) == 7 * ["kill"] + ["pause"]
    result = subprocess.run([program, "check", "--json", *directories], capture_output=True)
    report = json.loads(result.stdout)
    assert report["valid"] and report["admissions"]["admitted"] == 200
    assert not any(report["violations"][name] for name in SAFETY_COUNTERS)
    assert set(json.loads((tmp_path / "a/metrics.json").read_text())["hosts"]) == set(HOST_NAMES)
    assert "already contains" in run_skylease(*make_arguments("b"), expected_status=2).stderr


def test_first_host_collects_and_checks(program, run_skylease, make_arguments, tmp_path):
    options = {"edge": [], "a": [], "b": ["--bundle-bytes", "1472"], "c": ["--bundle-bytes", "0"]}
    with contextlib.ExitStack() as stack:
        launchers = [
            stack.enter_context(
                start_process(program, *make_arguments(name), "--collect", *options[name]))
            for name in HOST_NAMES
        ]
        for launcher in launchers[1:]:
            read_until(launcher, "corrected the clock by")
            assert launcher.wait(TIMEOUT_S) == 0, launcher.stdout.read()
        read_until(launchers[0], "checking the history")
        launchers[0].wait(TIMEOUT_S)

    for name in HOST_NAMES[1:]:
        copy = tmp_path / "edge/hosts" / name
        assert not (copy / "cluster").exists() and not (copy / "data").exists()
        for path in (tmp_path / name / "history").iterdir():
            assert (copy / "history" / path.name).read_bytes() == path.read_bytes()
    report = json.loads((tmp_path / "edge/report.json").read_text())
    summaries = [json.loads((tmp_path / name / "run.json").read_text()) for name in HOST_NAMES]
    assert report["admissions"]["admitted"] == 200
    assert report["process_count"] == sum(summary["process_count"] for summary in summaries)
    assert report["clock_error_ms"] == max(summary["clock_error_ms"] for summary in summaries) > 0
    assert "controller:" in run_skylease("export", tmp_path / "edge", "faults").stdout

    def read_bundle_sizes(name):
        hosts = json.loads((tmp_path / name / "metrics.json").read_text())["hosts"]
        return [hosts[peer]["bundle_bytes"] for peer in HOST_NAMES]

    assert read_bundle_sizes("edge") == [0, 59_000, 59_000, 0]
    assert read_bundle_sizes("b") == [1472, 1472, 0, 0]
    assert read_bundle_sizes("c") == [0, 0, 0, 0]


def test_bad_host_options_are_named(run_skylease, make_arguments, tmp_path):
    def read_error(*arguments):
        return run_skylease(*make_arguments(*arguments), expected_status=2).stderr

    assert "[edge, a, b, c]" in read_error("unknown")
    assert "cannot restart" in read_error("edge", "2020-01-01T00:00:00Z")
    assert "--start-time" in read_error("a", "tomorrow")
    (tmp_path / "key").write_bytes(b"short")
    assert "has 5 bytes" in read_error("a")
    (tmp_path / "key").chmod(0o644)
    assert "mode 0644" in read_error("a")
    assert not (tmp_path / "a").exists()


def test_first_host_without_roles_only_checks(program, make_arguments, tmp_path):
    scenario = make_arguments("edge")[1]
    scenario.write_text(re.sub(
        r'hosts = \[(?={ name = "edge", address = "([\d.]+)\.1")',
        r'hosts = [{ name = "checker", address = "\1.9", roles = [] }, ', scenario.read_text()))
    with contextlib.ExitStack() as stack:
        launchers = [stack.enter_context(start_process(program, *make_arguments(name), "--collect"))
                     for name in (*HOST_NAMES, "checker")]
        for launcher in launchers:
            launcher.wait(TIMEOUT_S)

    assert json.loads((tmp_path / "checker/run.json").read_text())["process_count"] == 0
    report = json.loads((tmp_path / "checker/report.json").read_text())
    assert report["valid"] and report["admissions"]["admitted"] == 200


def test_empty_host_counts_as_down_from_its_failure(program, make_arguments, tmp_path):
    with contextlib.ExitStack() as stack:
        launchers = {name: stack.enter_context(start_process(program, *make_arguments(name)))
                     for name in HOST_NAMES}
        read_until(launchers["b"], "fault ended")
        launchers["b"].kill()
        launchers["b"].wait()
        wait_until(lambda: not find_node_processes(tmp_path / "b"))
        shutil.rmtree(tmp_path / "b")
        replacement = stack.enter_context(start_process(program, *make_arguments("b")))
        assert replacement.wait(TIMEOUT_S) == 0, replacement.stdout.read()

    # The outage is the last record. The scheduled kill lasted from 2 to 3 s.
    assert read_faults(tmp_path / "b")[-1]["start_us"] > 2_000_000
