"""`check` does not pass a window in which a segment lacks the files of access nodes."""

import json

from lasting_cluster import Cluster, write_scenario


def test_segment_without_access_node_files_is_invalid(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster("--segment-s", 2)
        cluster.wait_until_healthy()
        cluster.run_command("fault", "kill", "cell:town")
        cluster.wait_until_time(cluster.get_status()["time_s"] + 8)

    def list_reasons():
        result = cluster.run_program("check", "--json", cluster.directory,
                                     expected_statuses=(0, 1, 3))
        reasons = json.loads(result.stdout)["invalid_reasons"]
        assert result.returncode != 0 or not reasons
        return [reason for reason in reasons if "no record file" in reason]

    assert list_reasons() == [], "a dead node needs no file"
    segment = sorted(cluster.directory.glob("segments/*"))[-3]
    for path in segment.glob("history/access-node-*"):
        path.unlink()
    assert len(list_reasons()) == 1
