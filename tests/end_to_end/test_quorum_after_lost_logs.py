"""`check` assumes no quorum while all replicas run but have lost their logs."""

from lasting_cluster import Cluster, write_scenario
from process_cluster import wait_until


def test_region_that_needs_recovery_has_no_quorum(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.run_command("fault", "kill", "controller:*", "disk=empty", "duration_s=0")
        wait_until(lambda: "disks to be restored" in (cluster.get_region()["waiting_for"] or ""))
        cluster.wait_until_time(cluster.get_status()["time_s"] + 4)
        cluster.run_command("down")
        (report,) = cluster.read_window_reports()
        durations_ms = [period["end_ms"] - period["start_ms"] for period in report["no_quorum"]]
        assert sum(durations_ms) >= 3000, report["no_quorum"]
