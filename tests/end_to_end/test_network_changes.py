"""Changes of a running network. tests/operations asserts "no gap" in virtual time."""

import json
import math
import time
from datetime import datetime

from lasting_cluster import SATELLITE_COUNT, USER_COUNT, Cluster, write_ring, write_scenario
from process_cluster import export_table, find_node_processes, wait_until


def test_apply_replaces_all_access_nodes_and_moves_a_gateway(program, run_skylease, tmp_path):
    (tmp_path / "shell.toml").write_text(
        "shells = [{ name = 'new', satellites = 40, planes = 1, inclination_deg = 0 }]")
    (tmp_path / "cells.csv").write_text("name,lat,lon\nharbour,0,10.05\n")
    (tmp_path / "gateways.csv").write_text("name,lat,lon\nb,1,10\n")
    elements = write_ring(tmp_path / "more.csv", satellite_count=SATELLITE_COUNT + 1)
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        assert "no satellite would remain" in cluster.read_error("apply", "--retire", "satellite:*")
        assert "matches no node" in cluster.read_error("apply", "--retire", "cell:harbour")
        epoch = cluster.get_status()["epoch"] + 260
        changes = cluster.run_command("apply", "--elements", elements, "--add-satellites",
                                      "--epoch", epoch - 10)
        assert changes["added_satellites"] == [str(SATELLITE_COUNT + 1)]
        changes = cluster.run_command(
            "apply", "--shells", tmp_path / "shell.toml", "--cells", tmp_path / "cells.csv",
            "--gateways", tmp_path / "gateways.csv", "--retire", "satellite:*", "cell:town",
            "--epoch", epoch)
        assert [changes[key] for key in ("added_cells", "retired_cells", "moved_gateways")] == [
            ["harbour"], ["town"], ["b"]]
        assert len(changes["retired_satellites"]) == SATELLITE_COUNT + 1

        def count_access_nodes():
            return sum("access-node" in name for name in find_node_processes(cluster.directory))

        time.sleep(max(0, epoch / 10 + 10 - cluster.get_status()["time_s"]))
        wait_until(lambda: count_access_nodes() == 41)
        cluster.wait_until_healthy()
        assert cluster.run_command("restart", "cell:*")["restarted"] == ["cell:harbour"]
        cluster.run_command("down")
        names = {row["access_node"]: row["name"]
                 for row in export_table(run_skylease, cluster.directory, "access_nodes")}
        stored = json.loads((cluster.directory / "scenario.bin").read_bytes())
        end_epochs = {node["name"]: node["lifetime"]["end_epoch"]
                      for node in stored["satellites"] + stored["ground_cells"]}
        # Some new satellites take the slot of an old one. The other retirements wait 5 s for them.
        switch_epoch = math.ceil(epoch / 64) * 64
        assert all(epoch <= end_epoch <= switch_epoch + 50 for name, end_epoch in end_epochs.items()
                   if not name.startswith(("new.", "harbour")))
        grants = [(names[row["access_node"]], int(row["end_epoch"]))
                  for row in export_table(run_skylease, cluster.directory, "grants")
                  if row["adopted"] == "1" and int(row["unit_count"])]
        assert all(end_epoch <= end_epochs[name] + 40 for name, end_epoch in grants)
        assert {name.partition(".")[0] for name, end_epoch in grants
                if end_epoch > switch_epoch + 50} >= {"new", "harbour"}

        cluster.start_cluster()
        cluster.wait_until_healthy()
        assert count_access_nodes() == 41
        report = cluster.check_safety()[0]
        assert report["valid"] and report["admissions"]["admitted"] == USER_COUNT


def test_start_of_now_follows_the_wall_clock_across_restarts(program, tmp_path):
    scenario = write_scenario(
        tmp_path, "shells = [{ satellites = 40, planes = 1, inclination_deg = 0 }]")
    scenario.write_text(scenario.read_text().replace("2025-01-01T00:00:00Z", '"now"'))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        assert "max_age_days" in cluster.read_error("up", scenario)
        scenario.write_text(scenario.read_text().replace("element_files", "# element_files"))
        for _ in range(2):
            cluster.start_cluster()
            cluster.wait_until_healthy()
            before_s, status, after_s = time.time(), cluster.get_status(), time.time()
            stored = json.loads((cluster.directory / "scenario.bin").read_text())
            instant_s = stored["run"]["start"] / 1e6 + status["time_s"]
            assert before_s - 0.1 <= instant_s <= after_s + 0.1
            assert abs(datetime.fromisoformat(status["time"]).timestamp() - instant_s) <= 1
            cluster.wait_until_time(status["time_s"] + 1)
            cluster.run_command("down")
        assert all(report["valid"] for report in cluster.check_safety())
