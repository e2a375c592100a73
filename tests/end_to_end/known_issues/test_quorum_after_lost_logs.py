"""`check` assumes a quorum whenever all replicas run, even if all have lost their logs."""

from expected_failure import assert_promise, mark_known_issue
from lasting_cluster import Cluster, write_scenario
from process_cluster import wait_until


@mark_known_issue("the history does not record that a restart lost a replica's log")
def test_region_that_needs_recovery_has_no_quorum(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.run_command("fault", "kill", "controller:*", "disk=empty", "duration_s=0")
        wait_until(lambda: "disks to be restored" in (cluster.get_region()["waiting_for"] or ""))
        cluster.wait_until_time(cluster.get_status()["time_s"] + 4)
        (report,) = cluster.read_window_reports()
        durations_ms = [period["end_ms"] - period["start_ms"] for period in report["no_quorum"]]
        assert_promise(sum(durations_ms) >= 3000, report["no_quorum"])
