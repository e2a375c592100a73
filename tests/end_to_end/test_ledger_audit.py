"""`check` compares the ledgers of real processes with the terminals' admissions."""

from lasting_cluster import Cluster, write_scenario


def test_check_audits_ledgers_after_down(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        cluster.wait_until_time(cluster.get_status()["time_s"] + 6)
        (running,) = cluster.check_safety()
        cluster.wait_until_healthy()
        cluster.run_command("down")
        (stopped,) = cluster.check_safety()
        assert (running["audited_region_count"], stopped["audited_region_count"]) == (0, 1)
        assert not [example for example in stopped["violation_examples"]
                    if "at the end of the run" in example["explanation"]]
