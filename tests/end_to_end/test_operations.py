"""`up` and the commands that operate a running cluster. tests/simulator asserts "no gap"."""

import json
import os
import re
import resource
import shutil
import signal
import time
import urllib.request

import pytest

from lasting_cluster import (
    REPLICAS, SATELLITE_COUNT, USER_COUNT, Cluster, write_ring, write_scenario,
)
from process_cluster import (
    TIMEOUT_S, export_table, find_node_processes, read_until, start_process,
    wait_until,
)


@pytest.fixture
def new_cluster(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        yield cluster


@pytest.fixture
def cluster(new_cluster):
    assert new_cluster.start_cluster()["serving"]
    new_cluster.wait_until_healthy()
    return new_cluster


def get_sequences(run_skylease, cluster):
    """Returns each user's highest sequence number."""
    sequences = {}
    for row in export_table(run_skylease, cluster.directory, "admissions"):
        sequences[row["user"]] = max(sequences.get(row["user"], 0), int(row["sequence"]))
    return sequences


def test_down_then_up_keeps_every_admission(cluster, run_skylease):
    assert "already running" in cluster.read_error("up", *cluster.up_arguments)
    cluster.wait_until_time(2)
    assert "120 admitted" in run_skylease("status", "--state", cluster.directory).stdout
    assert "admitted" in run_skylease("explain", cluster.directory, "--user", 3).stdout
    old_term = cluster.get_region()["term"]
    token_key = (cluster.directory / "cluster/token.key").read_bytes()
    assert cluster.run_command("down") == {"was_running": True}
    assert not find_node_processes(cluster.directory)
    assert "no cluster is running" in cluster.read_error("status")
    assert "holds scenario ring" in cluster.read_error("up", "other.toml")
    for command in ("run", "simulate"):
        run_skylease(command, *cluster.up_arguments, "--output", cluster.directory,
                     expected_status=2)
    old_sequences = get_sequences(run_skylease, cluster)
    old_grants = export_table(run_skylease, cluster.directory, "grants")

    assert cluster.start_cluster()["regions"][0]["term"] > old_term
    assert {path.stem.rpartition("-")[0] for path in cluster.directory.glob("cluster/*/*.keys")
            if token_key in path.read_bytes()} == {"controller", "access-node"}
    cluster.wait_until_healthy()
    restart_s = cluster.get_status()["time_s"]
    cluster.wait_until_time(restart_s + 1)
    # The leader serves all users although none has asked again.
    restart = ["--at", restart_s]
    rows = export_table(run_skylease, cluster.directory, "admissions", *restart)
    assert not {row["event"] for row in rows} & {"request", "refused"}
    assert get_sequences(run_skylease, cluster) == old_sequences
    new_grants = export_table(run_skylease, cluster.directory, "grants", *restart)
    assert (min(int(row["version"]) for row in new_grants)
            > max(int(row["version"]) for row in old_grants))
    assert (cluster.directory / "logs/controller-0.log").read_text().count("first_start=true") == 1
    reports = cluster.check_safety()
    assert [report["admissions"]["admitted"] for report in reports] == 2 * [USER_COUNT]
    explanation = run_skylease("explain", cluster.directory, "--user", 3, "--at", 1.5, "--json")
    assert json.loads(explanation.stdout)["at"]["time_s"] == 1.5


def test_export_explain_and_reports_cover_every_window(cluster, run_skylease):
    def export_rows(table, *options):
        return export_table(run_skylease, cluster.directory, table, *options)

    def run_session(gateway):
        time_s = cluster.run_command("fault", "kill", gateway)["time_s"]
        export_rows("faults")  # Starts a second segment.
        cluster.wait_until_time(time_s + 1)
        cluster.run_command("down")
        return time_s

    times_s = [run_session("gateway:b")]
    cluster.start_cluster()
    times_s.append(run_session("gateway:c"))

    for table in ("admissions", "demand", "grants", "plans", "epochs", "coverage", "outages"):
        parts = [row for time_s in times_s for row in export_rows(table, "--at", time_s)]
        rows = export_rows(table)
        gap_rows = [row for row in rows if row.get("cause") == "no_history"]
        assert len(gap_rows) == (USER_COUNT // 2 if table == "outages" else 0)
        assert sorted(map(str, rows)) == sorted(map(str, parts + gap_rows)), table
    assert len(export_rows("users")) == USER_COUNT
    faults = [(row["node"], row["end_ms"] != "") for row in export_rows("faults")]
    assert faults == [("gateway:b", True), ("gateway:c", False)]
    open_starts_ms = [float(row["start_ms"]) for row in export_rows("links") if not row["end_ms"]]
    assert min(open_starts_ms) > 1000 * times_s[0]
    period = r"0\.0 to [\d.]+ s, [\d.]+ to [\d.]+ s after 2025-01-01T00:00:00Z"
    assert re.search(period, run_skylease("export", cluster.directory, "faults").stderr)
    explanation = run_skylease("explain", cluster.directory, "--user", 3).stdout
    assert re.search(period, explanation) and "request, sequence" in explanation

    reports = cluster.check_safety()
    assert json.loads((cluster.directory / "report.json").read_text())["windows"] == reports
    html = (cluster.directory / "report.html").read_text()
    assert re.search(period, html) and "gateway:b" in html and "gateway:c" in html
    (cluster.directory / "segments/00000001/history/terminal-host-0.0.records").write_text("SKYH")
    result = cluster.run_program("check", cluster.directory, expected_statuses=(1, 2))
    assert result.stdout.endswith("in 1 of 2 windows\n")
    assert "in 1 of 2 windows" in (cluster.directory / "report.html").read_text()


def test_up_refuses_an_edited_scenario(new_cluster):
    cluster = new_cluster
    assert "a first start needs a scenario file" in cluster.read_error("up")
    cluster.start_cluster()
    cluster.run_command("down")
    (scenario,) = cluster.up_arguments
    scenario.write_text(scenario.read_text().replace("count = 120", "count = 130"))
    assert "count changed from 120 to 130" in cluster.read_error("up", scenario)
    assert cluster.run_command("up")["serving"]


@pytest.mark.parametrize("action, target", [
    ("kill", ["gateway:*"]), ("cut", ["gateway:*"]), ("cut", ["satellite:*", "cell:*"])])
def test_status_fails_without_a_path_to_a_gateway(cluster, action, target):
    cluster.wait_until_time(3)  # Access nodes without users are asleep by then.
    cluster.run_command("fault", action, *target)
    wait_until(lambda: cluster.get_status()["users"]["minimums_served"] == 0)
    cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
    wait_until(lambda: not cluster.get_status()["serving"])
    assert cluster.run_command("status", expected_statuses=(1,))["reason"]
    cluster.run_command("fault", "heal", *target)
    cluster.wait_until_healthy()


def test_up_never_replaces_data(new_cluster):
    cluster = new_cluster
    foreign_directory = cluster.directory / "segments"
    foreign_directory.mkdir(parents=True)
    assert "contains 'segments'" in cluster.read_error("up", *cluster.up_arguments)
    foreign_directory.rmdir()
    # A first start that failed before any node ran can be repeated.
    assert "absent" in cluster.read_error("up", *cluster.up_arguments, "--token-file", "absent")
    cluster.start_cluster()
    cluster.run_command("down")
    (cluster.directory / "cluster/state.bin").unlink()
    assert "a first start would discard" in cluster.read_error("up", *cluster.up_arguments)
    assert (cluster.directory / "data/controller-0/raft.log").exists()


def test_admissions_survive_crashes_of_nodes_and_launcher(cluster, run_skylease):
    old_pids = find_node_processes(cluster.directory)
    crashed = ("controller-0", "terminal-host-1")
    for name in crashed:
        os.kill(old_pids[name], signal.SIGKILL)
    for name in crashed:
        wait_until(lambda: find_node_processes(cluster.directory).get(name) not in
                   (None, old_pids[name]))
    cluster.wait_until_healthy()
    cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
    assert "signal 9" in cluster.check_safety()[-1]["invalid_reasons"][0]
    old_sequences = get_sequences(run_skylease, cluster)

    cluster.kill_launcher()
    for name in ("data", "cluster"):
        shutil.rmtree(cluster.directory / name / "terminal-host-1")
    cluster.start_cluster()
    cluster.wait_until_healthy()
    cluster.wait_until_time(cluster.get_status()["time_s"] + 1)
    new_sequences = get_sequences(run_skylease, cluster)
    # Only the users of the host that lost its state ask again.
    assert ({int(user) for user in old_sequences if new_sequences[user] > old_sequences[user]}
            == set(range(USER_COUNT // 2, USER_COUNT)))
    assert cluster.check_safety()[-1]["admissions"]["admitted"] == USER_COUNT


def call_api(cluster, method, path, body=None):
    endpoint = json.loads((cluster.directory / "api.json").read_text())
    token = (cluster.directory / "api.token").read_text().strip()
    request = urllib.request.Request(
        endpoint["url"] + path, body and json.dumps(body).encode(), method=method,
        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=TIMEOUT_S) as response:
        return json.load(response)


def test_up_serves_the_api_and_keeps_external_terminals(program, tmp_path):
    population = """
        [[populations]]
        name = "external"
        external = true
        count = 2
        area = { lat_deg = 0, lon_deg = 10, radius_km = 100 }
    """
    scenario = write_scenario(tmp_path, suffix=population)
    with Cluster(program, tmp_path / "state", scenario, "--segment-s", 1) as cluster:
        cluster.start_cluster()
        user = call_api(cluster, "POST", "/v1/terminals", {"lat_deg": 0.5, "lon_deg": 10})["user"]
        call_api(cluster, "PUT", f"/v1/terminals/{user}/admission", {"min_rate_bps": 500_000})
        cluster.wait_until_healthy(USER_COUNT + 1)
        cluster.run_command("down")
        cluster.start_cluster()
        cluster.wait_until_healthy(USER_COUNT + 1)
        assert call_api(cluster, "GET", f"/v1/terminals/{user}")["user"] == user
        cluster.wait_until_time(cluster.get_status()["time_s"] + 2)
        assert cluster.check_safety()[-1]["populations"]["external"]["admitted"] == 1


def test_fault_takes_every_action(cluster, run_skylease):
    (leader,) = cluster.run_command("fault", "kill", "leader:town", "name=first")["targets"]
    wait_until(lambda: cluster.get_region()["leader"] not in (None, leader))
    status = cluster.get_status()
    assert leader in status["nodes_down"]
    assert status["faults"] == [{"action": "kill", "node": leader}]
    assert cluster.run_command("fault", "heal", "fault:first") == {"healed": [leader]}
    cluster.wait_until_healthy()

    faults = [
        "kill follower:town at_s=0.5 disk=old duration_s=0.1",
        "pause busiest:town duration_s=0.2",
        'cut zone:b peer=cell:* except=["controller:*","registry:*"] direction=in duration_s=0.2',
        "hold gateway:c duration_s=0.2 deliver_at_s=1",
        "replay cell:town at_s=0.5 window_s=[0,0.4]",
        "clock_step satellite:1 offset_ms=50 duration_s=0.2",
        "slow_disk controller:0.1 sync_ms=20 duration_s=0.2",
        "full_disk controller:0.2 duration_s=0.2",
        "rerequest population:town",
        "drain gateway:a duration_s=0.2",
    ]
    for fault in faults:
        end_s = cluster.run_command("fault", *fault.split())["time_s"] + 1
    assert "matches nothing" in cluster.read_error("fault", "kill", "gateway:z")
    assert "durations_s" in cluster.read_error("fault", "kill", "gateway:a", "durations_s=1")
    assert "explode" in cluster.read_error("fault", "explode", "gateway:a")
    cluster.wait_until_time(end_s)
    cluster.wait_until_healthy()
    rows = export_table(run_skylease, cluster.directory, "faults")
    assert all(row["end_ms"] for row in rows)
    assert sorted(row["action"] for row in rows) == sorted(
        ["kill"] + [fault.split()[0] for fault in faults])
    assert cluster.check_safety()[0]["valid"]


def test_retention_bounds_history_and_logs(new_cluster, program, run_skylease):
    cluster = new_cluster
    limits = ["--segment-s", 1, "--history-s", 2, "--log-kib", 1]
    with start_process(program, "up", *cluster.up_arguments, "--state", cluster.directory,
                       "--foreground", *limits) as launcher:
        read_until(launcher, "started")
        cluster.wait_until_healthy()
        log = cluster.directory / "logs/gateway-0.log"
        with log.open("a") as file:
            file.write(5000 * "x")
        cluster.wait_until_time(cluster.get_status()["time_s"] + 4)
        wait_until(lambda: not (cluster.directory / "segments/00000002").exists())
        wait_until(lambda: log.stat().st_size <= 1024)
        assert log.with_suffix(".log.1").stat().st_size == 1024
        launcher.terminate()
        assert launcher.wait(TIMEOUT_S) == 0
    assert len(list((cluster.directory / "segments").iterdir())) <= 6
    (report,) = cluster.check_safety()
    assert report["start_s"] > 1 and report["admissions"]["admitted"] == USER_COUNT
    result = run_skylease("explain", cluster.directory, "--user", 0, "--at", 0.2, expected_status=2)
    assert "retained history" in result.stderr


def test_service_continues_while_the_history_cannot_be_written(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path),
                 "--segment-s", 1) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        node_pids = find_node_processes(cluster.directory)
        launcher_pid = cluster.get_status()["launcher_pid"]

        def run_with_size_limit(pids, limit):
            for pid in pids:
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
            start_s = cluster.get_status()["time_s"]
            for _ in range(4):
                segment = (cluster.directory / "history").resolve()
                wait_until(lambda: (cluster.directory / "history").resolve() != segment)
            return start_s

        failure_s = run_with_size_limit(node_pids.values(), 0)
        run_with_size_limit([launcher_pid], 0)
        cluster.wait_until_healthy()
        repair_s = run_with_size_limit([launcher_pid, *node_pids.values()], resource.RLIM_INFINITY)

        assert find_node_processes(cluster.directory) == node_pids
        reports = cluster.check_safety()
        assert reports[-1]["valid"] and reports[-1]["admissions"]["admitted"] == USER_COUNT
        assert reports[-1]["start_s"] > repair_s - 1
        assert all(report["start_s"] < failure_s for report in reports[:-1])


def test_drain_empties_nodes_and_can_be_undone(cluster, run_skylease):
    drained = cluster.run_command("drain", "busiest:town", "cell:town", "gateway:a")["drained"]
    status = cluster.get_status()
    assert status["nodes_draining"] == drained and len(drained) == 3
    indexes = {row["access_node"]
               for row in export_table(run_skylease, cluster.directory, "access_nodes")
               if f"{row['kind']}:{row['name']}" in drained}

    def count_open_links():
        return sum(row["access_node"] in indexes and not row["end_ms"]
                   for row in export_table(run_skylease, cluster.directory, "links"))

    wait_until(lambda: count_open_links() == 0)
    error = cluster.read_error("drain", "gateway:*", "--timeout-s", 1, expected_status=3)
    assert "still carries" in error
    assert cluster.get_status()["nodes_draining"] == drained
    cluster.run_command("down")
    assert cluster.start_cluster()["nodes_draining"] == drained
    cluster.wait_until_healthy()
    cluster.run_command("drain", *drained)  # Returns once nothing depends on them.

    cluster.run_command("drain", "--undo", "*")
    assert cluster.get_status()["nodes_draining"] == []
    cluster.run_command("down")
    cluster.start_cluster()
    assert cluster.get_status()["nodes_draining"] == []
    cluster.run_command("fault", "drain", "satellite:*")
    wait_until(lambda: count_open_links() > 0)
    cluster.check_safety()


def test_restart_and_replace_keep_the_quorum(cluster):
    old_pids = find_node_processes(cluster.directory)
    assert len(cluster.run_command("restart", "*")["restarted"]) == SATELLITE_COUNT + 11
    new_pids = find_node_processes(cluster.directory)
    unchanged = {name for name, pid in old_pids.items() if new_pids[name] == pid}
    assert unchanged == {f"terminal-host-{index}" for index in range(4)}

    marker = cluster.directory / "data/controller-1/marker"
    marker.touch()
    assert cluster.run_command("replace", "controller:*") == {"replaced": REPLICAS}
    assert not marker.exists() and cluster.get_status()["nodes_draining"] == []
    cluster.wait_until_healthy()

    cluster.run_command("fault", "kill", REPLICAS[0])
    assert "would lose its quorum" in cluster.read_error("restart", REPLICAS[1])
    assert "would lose its quorum" in cluster.read_error("replace", REPLICAS[1])
    assert "not a controller" in cluster.read_error("replace", "gateway:a")
    cluster.run_command("replace", REPLICAS[0])
    cluster.wait_until_healthy()
    (report,) = cluster.check_safety()
    assert report["valid"] and report["admissions"]["admitted"] == USER_COUNT
    assert report["no_quorum"] == []


def test_recover_continues_without_a_member(cluster):
    assert "needs no recovery" in cluster.read_error("recover", "--region", 0, "--accept-data-loss")
    cluster.run_command("fault", "kill", REPLICAS[0])
    cluster.run_command("fault", "kill", REPLICAS[1], "disk=empty", "duration_s=0")
    wait_until(lambda: "waiting for member" in (cluster.get_region()["waiting_for"] or ""))
    assert "could lose admissions" in cluster.read_error("replace", REPLICAS[0])
    error = cluster.read_error("recover", "--region", 0)
    assert "--accept-data-loss" in error and f"log of {REPLICAS[2]}" in error
    assert not cluster.get_status()["serving"]

    recovery = cluster.run_command("recover", "--region", 0, "--accept-data-loss")
    assert recovery["absent_replicas"] == [REPLICAS[0]]
    (old_log,) = cluster.directory.glob("data/controller-0*/raft.log")
    assert "before-epoch" in old_log.parent.name
    cluster.run_command("replace", REPLICAS[0])
    cluster.wait_until_healthy()

    # Now only the access nodes remember the term.
    old_term = cluster.get_region()["term"]
    cluster.run_command("fault", "kill", "controller:*", "disk=empty", "duration_s=0")
    wait_until(lambda: "disks to be restored" in (cluster.get_region()["waiting_for"] or ""))
    assert cluster.run_command("recover", "--region", 0, "--accept-data-loss")["term"] > old_term
    cluster.wait_until_healthy()
    cluster.check_safety()


def test_apply_changes_orbits_and_gateways_at_the_epoch(cluster, run_skylease, tmp_path):
    elements = write_ring(tmp_path / "new.csv", 0.5, SATELLITE_COUNT + 1)
    gateways = tmp_path / "gateways.csv"
    gateways.write_text("name,lat,lon\na,0,9\nd,1,11\n")
    assert "18 s ahead" in cluster.read_error("apply", "--elements", elements, "--epoch", 5)
    epoch = cluster.get_status()["epoch"] + 240
    changes = cluster.run_command("apply", "--elements", elements, "--gateways", gateways,
                                  "--epoch", epoch)
    assert len(changes["updated_satellites"]) == SATELLITE_COUNT
    assert changes["max_displacement_km"] == pytest.approx(64.4, abs=1)
    assert changes["added_gateways"] == ["d"]
    assert [record["reason"] for record in changes["skipped_records"]] == [
        "is not a satellite of the running cluster", "is already a gateway of the running cluster"]

    time.sleep(max(0, epoch / 10 - cluster.get_status()["time_s"]))
    old_gateways = ["gateway:a", "gateway:b", "gateway:c"]
    cluster.run_command("drain", *old_gateways)
    killed_s = cluster.run_command("fault", "kill", *old_gateways)["time_s"]
    cluster.wait_until_time(killed_s + 1)
    wait_until(lambda: any(
        row["result"] == "accepted" and float(row["time_ms"]) / 1000 > killed_s + 1
        for row in export_table(run_skylease, cluster.directory, "plans")))
    cluster.run_command("down")
    assert cluster.check_safety()[0]["valid"]

    assert cluster.start_cluster()["node_count"] == SATELLITE_COUNT + 16
    assert cluster.run_command("apply", "--elements", elements)["updated_satellites"] == []
