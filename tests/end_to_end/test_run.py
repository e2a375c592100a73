"""`skylease run` on one machine."""

import json
import os
import resource
import signal
import subprocess

import pytest

from process_cluster import (
    SAFETY_COUNTERS, TIMEOUT_S, export_table, find_node_processes, read_until, start_process,
    wait_until, write_scenario,
)

EVERY_ACTION = """
relay = [{ delay_ms = [20, 80], loss = 0.001, duplicate = 0.01 }]
faults = [
  { at_s = 2, action = "hold", target = "leader:town", duration_s = 1, deliver_at_s = 6 },
  { at_s = 2.5, action = "kill", target = "busiest:town", duration_s = 0.3, name = "busiest" },
  { at_s = 6.5, action = "replay", target = "fault:busiest", window_s = [0, 2] },
  { at_s = 7, action = "kill", target = "leader:town", duration_s=1, disk="old", disk_at_s=0.1 },
  { at_s = 7, action = "clock_step", target = "cell:town", offset_ms = 500 },
  { at_s = 7.5, action = "kill", target = "cell:town", duration_s = 0.1, disk = "empty" },
  { at_s = 9, action = "pause", target = "gateway:a", duration_s = 1 },
  { at_s = 9.5, action = "cut", target = "gateway:a", duration_s = 1 },
  { at_s = 10, action = "rerequest", target = "population:town" },
  { at_s = 10, action = "slow_disk", target = "follower:town", sync_ms = 200, duration_s = 0.5 },
  { at_s = 11, action = "full_disk", target = "follower:town", duration_s = 0.5 },
]
"""
PERMANENT_PAUSE = 'faults = [{ at_s = 0, action = "pause", target = "gateway:a" }]\n'


@pytest.fixture
def launcher(program, tmp_path):
    """A long run that has reached time 0, with one paused node."""
    scenario = write_scenario(tmp_path, 100, PERMANENT_PAUSE)
    with start_process(program, "run", scenario, "--output", tmp_path / "out") as process:
        read_until(process, "fault: pause gateway:a")
        yield process


def test_every_fault_action_is_safe(program, run_skylease, tmp_path):
    output = tmp_path / "out"
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    result = subprocess.run(
        [program, "run", write_scenario(tmp_path, 12, EVERY_ACTION), "--output", output, "--json"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (20, hard_limit)),
        capture_output=True, text=True, timeout=TIMEOUT_S,
    )
    report = json.loads(result.stdout)
    assert report["valid"], result.stderr
    assert result.returncode == int(any(report["violations"].values()))
    assert not any(report["violations"][name] for name in SAFETY_COUNTERS)
    assert report["admissions"]["admitted"] == 200
    assert report["peak_memory_mib"] > 0 and min(report["cpu_cores"].values()) > 0
    assert "admitted 200, refused 0" in result.stderr
    assert len(export_table(run_skylease, output, "faults")) == 11

    plans = export_table(run_skylease, output, "plans")
    assert any(row["result"] == "stale_term" and float(row["time_ms"]) >= 6000 for row in plans)
    metrics = json.loads((output / "metrics.json").read_text())
    roles = ("controllers", "access_nodes", "gateways", "terminal_hosts", "registry")
    assert sum(metrics[role]["node_count"] for role in roles) == report["process_count"]
    for counter in ("forged", "malformed", "replayed", "rate_limited"):
        assert not any(metrics[role][f"transport_{counter}_total"] for role in roles)
    assert not (output / "cluster/keys").exists()
    assert not find_node_processes(output)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupt_stops_all_nodes_in_order(launcher, run_skylease, tmp_path, signal_number):
    launcher.send_signal(signal_number)
    assert launcher.wait(TIMEOUT_S) == 3
    assert not find_node_processes(tmp_path / "out")
    assert "interrupted" in run_skylease("check", tmp_path / "out", expected_status=3).stdout


def test_no_node_survives_a_killed_launcher(launcher, tmp_path):
    assert "gateway-0" in find_node_processes(tmp_path / "out")
    launcher.kill()
    wait_until(lambda: not find_node_processes(tmp_path / "out"))


@pytest.mark.parametrize("node", ["gateway-1", "terminal-host-0"])
def test_failed_node_makes_the_run_invalid(launcher, tmp_path, node):
    os.kill(find_node_processes(tmp_path / "out")[node], signal.SIGKILL)
    assert f"logs/{node}.log" in read_until(launcher, "was terminated by signal 9")
    assert launcher.wait(TIMEOUT_S) == 3
    assert not find_node_processes(tmp_path / "out")


@pytest.mark.parametrize("name", ["scenario.bin", "report.json", "metrics.json", "cluster", "logs"])
def test_existing_files_are_never_replaced(run_skylease, tmp_path, name):
    scenario = write_scenario(tmp_path, 1)
    (tmp_path / name).write_text("earlier contents")
    result = run_skylease("run", scenario, "--output", tmp_path, expected_status=2)
    assert f"'{name}'" in result.stderr
    assert (tmp_path / name).read_text() == "earlier contents"
    assert set(tmp_path.iterdir()) == {scenario, tmp_path / name}
