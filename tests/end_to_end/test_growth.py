"""Moves and splits on real processes."""

import concurrent.futures
import shutil
import time

from lasting_cluster import USER_COUNT, Cluster, make_joining_host, start_hosts, write_scenario
from process_cluster import wait_until

CROWD_COUNT = 3000
CROWD = f"""
[[populations]]
name = "crowd"
count = {CROWD_COUNT}
min_rate_share = 0.3
min_rate_kbps = 64
arrival_s = [0, 12]
area = {{ lat_deg = 0, lon_deg = 10, radius_km = 200 }}
"""


def write_crowd_scenario(directory):
    path = write_scenario(directory, suffix=CROWD)
    path.write_text(path.read_text().replace(f"per_host = {USER_COUNT // 2}", "per_host = 2000"))
    return path


def list_user_counts(cluster):
    return [region["user_count"] or 0 for region in cluster.get_status()["regions"]]


def wait_for_regions(cluster, region_count, user_count):
    """Waits until the regions serve each user once, and all replicas vote."""
    def is_settled():
        status = cluster.get_status()
        regions = status["regions"]
        return (
            status["serving"] and status["users"]["admitted"] == user_count
            and status["users"]["unknown"] == 0
            and [len(region["replicas"]) for region in regions] == [3] * region_count
            and all(region["voting_count"] == 3 and region["user_count"] for region in regions)
            and sum(region["user_count"] for region in regions) == user_count
        )
    wait_until(is_settled)
    return list_user_counts(cluster)


def list_replicas(cluster):
    return [replica["name"] for region in cluster.get_status()["regions"]
            for replica in region["replicas"]]


def test_region_splits_under_load_while_its_leader_fails(program, tmp_path):
    scenario = write_crowd_scenario(tmp_path)
    user_count = USER_COUNT + CROWD_COUNT
    with Cluster(program, tmp_path / "state", scenario, "--no-http") as cluster:
        cluster.start_cluster()
        assert "region 1 does not exist" in cluster.read_error("split", "--region", 1)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            split = executor.submit(cluster.run_command, "split", "--region", 0)
            wait_until(lambda: split.done() or sum(list_user_counts(cluster)[1:]) > 0)
            leader = cluster.get_region()["leader"] or "leader:town"
            cluster.run_command("fault", "kill", leader, "duration_s=1")
            assert [replica["region"] for replica in split.result()["added_replicas"]] == [1] * 3
        cluster.run_command("move", "controller:0.0", "0.1", "0.2")
        user_counts = wait_for_regions(cluster, 2, user_count)
        assert min(user_counts) > user_count / 3
        assert "already has a replacement" in cluster.read_error("move", "0.0")
        cluster.run_command("down")
        (report,) = cluster.check_safety()
        assert report["admissions"]["admitted"] == user_count
        # An invalid report means that the machine was too slow to generate the load.
        assert not report["valid"] or not any(report["violations"].values()), report["violations"]

        cluster.start_cluster()
        assert wait_for_regions(cluster, 2, user_count) == user_counts
        assert list_replicas(cluster)[:3] == [f"controller:0.{index}" for index in (3, 4, 5)]


def test_region_splits_by_itself(program, tmp_path):
    tunables = "[scheduler]\nregion_user_count = 100\nregion_split_factor = 1.1\n"
    scenario = write_scenario(tmp_path, suffix=tunables)
    with Cluster(program, tmp_path / "state", scenario, "--no-http") as cluster:
        cluster.start_cluster()
        wait_until(lambda: len(list_user_counts(cluster)) == 2)
        cluster.run_command("down")
        cluster.start_cluster()
        assert max(wait_for_regions(cluster, 2, USER_COUNT)) < 110
        cluster.check_safety()


def test_machine_joins_and_a_dead_one_is_retired(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    edge = hosts["edge"]
    edge.run_command("split", "--region", 0)
    assert "no other host takes controllers of zone a" in edge.read_error("retire-host", "a")

    with make_joining_host(hosts["a"]) as added:
        added.start_cluster()
        roles = [path.name.rpartition("-")[0] for path in (added.directory / "data").iterdir()]
        assert sorted(roles) == ["api-agent", "controller", "registry"]
        hosts["a"].run_command("down")
        moved = edge.run_command("retire-host", "a")["added_replicas"]
        assert [replica["host"] for replica in moved] == ["d"]
        user_counts = wait_for_regions(edge, 2, USER_COUNT)
        replicas = list_replicas(edge)

        # The retired machine learns that its replica is gone, and an empty one learns all changes.
        hosts["a"].start_cluster()
        hosts["b"].run_command("down")
        shutil.rmtree(hosts["b"].directory)
        hosts["b"].start_cluster()
        for host in (hosts["a"], hosts["b"], added):
            assert wait_for_regions(host, 2, USER_COUNT) == user_counts
            wait_until(lambda: list_replicas(host) == replicas)
        (report,) = edge.check_safety(*(tmp_path / name for name in "abcd"))
        assert report["admissions"]["admitted"] == USER_COUNT

        hosts["d"] = added
        for host in hosts.values():
            host.run_command("down")
        start_hosts(hosts)
        assert wait_for_regions(edge, 2, USER_COUNT) == user_counts


def test_machine_joins_from_a_backup_after_apply(make_hosts, tmp_path):
    hosts = make_hosts(time.time() + 8)
    start_hosts(hosts)
    (tmp_path / "cells.csv").write_text("name,lat,lon\nharbour,0,10.05\n")
    for host in hosts.values():
        host.run_command("apply", "--cells", tmp_path / "cells.csv", "--epoch", 30000)
    hosts["edge"].run_command("backup", "--output", tmp_path / "backup")
    with make_joining_host(hosts["a"]) as added:
        added.run_command("restore", tmp_path / "backup", "--new-host", "d")
        added.start_cluster()
        assert added.run_command("retire-host", "a")["added_replicas"][0]["host"] == "d"
        added.wait_until_healthy()
