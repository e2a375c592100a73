"""The launcher of `up` keeps serving, and finishes its changes, when a node or a write fails."""

import contextlib
import json
import os
import resource
import shutil
import signal

import pytest

from lasting_cluster import SATELLITE_COUNT, Cluster, write_ring, write_scenario
from process_cluster import find_node_processes, wait_until


@pytest.fixture
def cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path), "--customer-hosts", 2,
                 "--segment-s", 2, "--history-s", 6) as started:
        started.start_cluster()
        yield started


@contextlib.contextmanager
def pause_process(cluster, name):
    pid = find_node_processes(cluster.directory)[name]
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def read_log(cluster):
    return (cluster.directory / "logs/launcher.log").read_text()


def list_segments(cluster):
    return sorted((cluster.directory / "segments").glob("0*"))


def test_paused_terminal_host_does_not_block_the_launcher(cluster):
    with pause_process(cluster, "terminal-host-3"):
        cluster.wait_until_time(cluster.get_status()["time_s"] + 4)
        assert "terminal_host:3" in cluster.get_status()["nodes_down"]
        # The history rotation is still waiting for that host.
        assert "did not answer within" not in read_log(cluster)


def test_restart_starts_a_hung_replica_first(cluster):
    cluster.wait_until_healthy()
    index = 1 if cluster.get_region()["leader"] == "controller:0.2" else 2
    with pause_process(cluster, f"controller-{index}"):
        cluster.run_command("restart", "controller:*")
        assert cluster.get_status()["nodes_down"] == []


def test_restart_skips_a_replica_that_is_moved_meanwhile(cluster):
    cluster.wait_until_healthy()
    leader = cluster.get_region()["leader"]
    cluster.run_program("move", "--state", cluster.directory, leader, "--timeout-s", 0,
                        expected_statuses=(0, 3))
    cluster.run_command("restart", "controller:*")
    cluster.wait_until_healthy()


def test_paused_satellite_stops_neither_a_key_rotation_nor_its_restart(cluster):
    with pause_process(cluster, "access-node-39"):
        cluster.run_command("rotate-keys")
        assert "did not answer within" not in read_log(cluster)
        cluster.run_command("restart", "satellite:40")
        cluster.wait_until_healthy()


def test_node_restarts_without_its_log(cluster):
    path = cluster.directory / "logs/gateway-1.log"
    path.unlink()
    path.mkdir()
    cluster.run_command("restart", "gateway:b")
    cluster.wait_until_healthy()


def test_retirement_and_drain_need_no_write(cluster):
    epoch = cluster.run_command("apply", "--retire", "satellite:40")["epoch"]
    resource.prlimit(cluster.get_status()["launcher_pid"], resource.RLIMIT_FSIZE,
                     (0, resource.RLIM_INFINITY))
    cluster.wait_until_time(epoch / 10 + 7)
    wait_until(lambda: "access-node-39" not in find_node_processes(cluster.directory))
    cluster.run_command("drain", "satellite:30")
    assert cluster.get_status()["nodes_draining"] == ["satellite:30"]


def test_apply_continues_after_a_failed_write(cluster, tmp_path):
    blocking_path = cluster.directory / "cluster/config.bin.new"
    blocking_path.mkdir()
    arguments = ("apply", "--add-satellites", "--elements",
                 write_ring(tmp_path / "launch.csv", satellite_count=SATELLITE_COUNT + 1))
    for _ in range(2):
        assert "in force but not stored" in cluster.read_error(*arguments, expected_status=3)
    assert f"access-node-{SATELLITE_COUNT + 1}" in find_node_processes(cluster.directory)
    blocking_path.rmdir()
    wait_until(lambda: "stored the network" in read_log(cluster))
    assert not cluster.run_command(*arguments)["added_satellites"]
    cluster.wait_until_healthy()


def test_failed_apply_leaves_the_previous_network_for_restarted_nodes(cluster, tmp_path):
    network_path = cluster.directory / "cluster/network.bin"
    previous_network = network_path.read_bytes()
    blocking_path = cluster.directory / "cluster/config.bin.new"
    blocking_path.mkdir()
    assert "in force but not stored" in cluster.read_error(
        "apply", "--retire", "satellite:40", "--add-satellites", "--elements",
        write_ring(tmp_path / "launch.csv", satellite_count=SATELLITE_COUNT + 1), expected_status=3)
    assert network_path.read_bytes() == previous_network
    blocking_path.rmdir()
    wait_until(lambda: network_path.read_bytes() != previous_network)


def test_apply_is_on_time_while_a_write_fails_past_its_epoch(cluster, tmp_path):
    blocking_path = cluster.directory / "cluster/config.bin.new"
    blocking_path.mkdir()
    epoch = cluster.get_status()["epoch"] + 280
    error = cluster.read_error(
        "apply", "--epoch", epoch, "--retire", "satellite:40", "--add-satellites", "--elements",
        write_ring(tmp_path / "launch.csv", satellite_count=SATELLITE_COUNT + 1), expected_status=3)
    assert "in force but not stored" in error
    assert f"access-node-{SATELLITE_COUNT + 1}" in find_node_processes(cluster.directory)
    # The nodes need 13 s of lead, and the replacement serves for 5 s before the retirement.
    assert cluster.get_status()["epoch"] <= epoch - 130
    wait_until(lambda: "access-node-39" not in find_node_processes(cluster.directory))
    assert cluster.get_status()["epoch"] >= epoch + 50
    blocking_path.rmdir()
    cluster.wait_until_healthy()


def test_failing_terminal_host_delays_no_other_host(cluster):
    cluster.run_command("down")
    path = cluster.directory / "data/terminal-host-2"
    path.rename(path.with_suffix(".old"))
    path.touch()
    cluster.read_error("up", "--timeout-s", 1, expected_status=3)
    # After the sixth exit, the backoff is 32 s.
    wait_until(lambda: read_log(cluster).count("terminal_host:2 exited") == 6)
    wait_until(lambda: cluster.get_region()["leader"])
    client = cluster.connect_client()
    assert len({client.create_terminal(lat_deg=0, lon_deg=10).user for _ in range(4)}) == 4
    pid = find_node_processes(cluster.directory)["terminal-host-0"]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: find_node_processes(cluster.directory).get("terminal-host-0", pid) != pid)
    wait_until(lambda: cluster.get_status()["nodes_down"] == ["terminal_host:2"])
    assert read_log(cluster).count("terminal_host:2 exited") == 6


def test_crashed_terminal_host_is_not_reported_as_silent(cluster):
    cluster.crash_node("terminal-host-0")
    log = (cluster.directory / "logs/launcher.log").read_text()
    assert "terminated by signal" in log and "did not answer" not in log


def test_history_expires_while_no_segment_can_be_created(cluster):
    wait_until(lambda: len(list_segments(cluster)) >= 4)
    last_number = int(list_segments(cluster)[-1].name)
    for number in range(last_number + 30, last_number + 1, -1):
        (cluster.directory / f"segments/{number:08}").touch()
    wait_until(lambda: sum(path.is_dir() for path in list_segments(cluster)) == 2)


def test_restart_skips_a_node_that_retires(cluster):
    epoch = cluster.run_command("apply", "--retire", "satellite:40")["epoch"]
    cluster.wait_until_time(epoch / 10 + 2)
    cluster.run_command("restart", "*")
    assert not cluster.get_status()["nodes_draining"]


def test_replace_keeps_a_linked_data_directory(cluster, tmp_path):
    cluster.run_command("down")
    path = cluster.directory / "data/controller-1"
    path.symlink_to(path.rename(tmp_path / "disk"))
    cluster.start_cluster()
    cluster.wait_until_healthy()
    cluster.run_command("replace", "controller:0.1")
    assert path.is_symlink()


def test_recover_keeps_a_linked_data_directory(cluster, tmp_path):
    cluster.run_command("down")
    path = cluster.directory / "data/controller-2"
    path.symlink_to(path.rename(tmp_path / "disk"))
    cluster.start_cluster()
    cluster.wait_until_healthy()
    cluster.run_command("fault", "kill", "controller:0.2")
    cluster.run_command("fault", "kill", "controller:0.1", "disk=empty", "duration_s=0")
    wait_until(lambda: "waiting for member" in (cluster.get_region()["waiting_for"] or ""))
    log = (path / "raft.log").read_bytes()
    cluster.run_command("recover", "--region", 0, "--accept-data-loss")
    assert path.is_symlink() and not list(path.iterdir())
    (archived_log,) = cluster.directory.glob("data/controller-2.before-epoch-*/raft.log")
    assert archived_log.read_bytes() == log


def test_recover_continues_if_a_data_directory_cannot_be_archived(cluster):
    cluster.wait_until_healthy()
    cluster.run_command("fault", "kill", "controller:0.2")
    cluster.run_command("fault", "kill", "controller:0.1", "disk=empty", "duration_s=0")
    wait_until(lambda: "waiting for member" in (cluster.get_region()["waiting_for"] or ""))
    # A read-only mount needs privileges, so files occupy the archive's possible paths instead.
    first_epoch = cluster.get_status()["epoch"]
    for epoch in range(first_epoch, first_epoch + 1200):
        (cluster.directory / f"data/controller-2.before-epoch-{epoch}").touch()
    cluster.run_command("recover", "--region", 0, "--accept-data-loss")
    assert "continuing the recovery" in (cluster.directory / "logs/launcher.log").read_text()
    assert (cluster.directory / "data/controller-2/raft.log").exists()
    cluster.run_command("restart", "controller:0.2")
    cluster.wait_until_healthy()


def test_up_refuses_other_satellites_after_an_orbit_update(cluster, tmp_path):
    # The applied files lack satellites, or have unknown ones.
    for count in (SATELLITE_COUNT - 2, SATELLITE_COUNT + 1):
        cluster.run_command("apply", "--elements", write_ring(tmp_path / "update.csv", 0.1, count))
    cluster.run_command("down")
    write_ring(tmp_path / "ring.csv", 0.1, SATELLITE_COUNT - 1)
    assert f"satellite {SATELLITE_COUNT} has no" in cluster.read_error("up", tmp_path / "ring.toml")
    write_ring(tmp_path / "ring.csv", 0.1, SATELLITE_COUNT + 2)
    assert f"{SATELLITE_COUNT + 2} is new" in cluster.read_error("up", tmp_path / "ring.toml")
    for count in (SATELLITE_COUNT - 2, SATELLITE_COUNT + 1):
        write_ring(tmp_path / "ring.csv", 0.1, count)
        cluster.start_cluster()
        cluster.run_command("down")


def test_up_refuses_older_element_records_after_an_orbit_update(cluster, tmp_path):
    cluster.run_command("apply", "--elements", write_ring(tmp_path / "update.csv", 0.1))
    cluster.run_command("down")
    path = tmp_path / "ring.csv"
    first_records = path.read_text()
    path.write_text(first_records.replace("\n7,2025-01-01", "\n7,2024-12-31"))
    assert "satellite 7 has another element set" in cluster.read_error("up", tmp_path / "ring.toml")
    path.write_text(first_records + "\n")
    cluster.start_cluster()


def test_apply_ignores_an_update_that_a_failed_write_left_on_disk(cluster):
    # A failed directory sync leaves the new file in place.
    path = cluster.directory / "scenario.bin"
    scenario = json.loads(path.read_bytes())
    scenario["revision"] += 1
    scenario["satellites"][39]["lifetime"]["end_epoch"] = 1
    path.write_text(json.dumps(scenario))
    epoch = cluster.run_command("apply", "--retire", "satellite:40")["epoch"]
    assert json.loads(path.read_bytes())["satellites"][39]["lifetime"]["end_epoch"] == epoch


def test_backup_omits_the_disk_of_a_removed_replica(cluster, tmp_path):
    cluster.run_command("move", "0.2")
    cluster.run_command("backup", "--output", tmp_path / "backup")
    assert sorted(path.name for path in tmp_path.glob("backup/data/controller-*")) == [
        "controller-0", "controller-1", "controller-3"]


def test_element_catalog_of_an_earlier_version_may_lack_an_applied_file(cluster, tmp_path):
    path = cluster.directory / "cluster/element_catalog.json"
    catalog = json.loads(path.read_text())
    old_text = json.dumps({key: catalog[key] for key in ("catalog_ids", "file_digests")})
    path.write_text(old_text)
    cluster.run_command("apply", "--add-satellites", "--elements",
                        write_ring(tmp_path / "ring.csv", 0.1, SATELLITE_COUNT + 1))
    cluster.run_command("down")
    path.write_text(old_text)
    cluster.start_cluster()


def test_up_recreates_deleted_directories(cluster):
    cluster.run_command("down")
    for name in ("logs", "segments"):
        shutil.rmtree(cluster.directory / name)
    assert cluster.start_cluster()["serving"]


def test_up_refuses_an_expired_directory(cluster):
    cluster.run_command("down")
    with (cluster.directory / "cluster/state.bin").open("ab") as file:
        file.write(b"\x20\x00")  # Overrides `ServiceState.start_time_us` with 0.
    assert "expired at 1976" in cluster.read_error("up")


def test_up_accepts_applied_elements_if_the_program_reads_another_file_differently(cluster,
                                                                                   tmp_path):
    cluster.run_command("apply", "--elements", write_ring(tmp_path / "ring.csv", 0.02))
    cluster.run_command("down")
    path = cluster.directory / "scenario.bin"
    stored = json.loads(path.read_bytes())
    stored["populations"][0]["name"] = "as-read-by-an-earlier-version"
    path.write_text(json.dumps(stored))
    assert cluster.start_cluster()["serving"]
    cluster.run_command("down")
    path = tmp_path / "ring.toml"
    path.write_text(path.read_text().replace("min_rate_kbps = 128", "min_rate_kbps = 64"))
    assert "populations/0/" in cluster.read_error("up", path)


def test_up_refuses_an_edit_of_the_population_defaults(cluster, tmp_path):
    cluster.run_command("down")
    path = write_scenario(tmp_path, suffix="[population_defaults]\nmax_rate_kbps = 5000\n")
    assert "populations/0/" in cluster.read_error("up", path)


def test_paused_node_continues_its_history_in_the_current_segment(cluster):
    old_segment = (cluster.directory / "history").resolve()
    cluster.run_command("fault", "pause", "satellite:40")
    # `check` rotates the history, whatever its verdict.
    cluster.run_program("check", cluster.directory, expected_statuses=(0, 1, 2, 3))
    assert (cluster.directory / "history").resolve() != old_segment
    cluster.run_command("fault", "heal", "satellite:40")
    [path] = cluster.directory.glob("history/access-node-39.*.records")
    wait_until(lambda: path.stat().st_size > 0)
