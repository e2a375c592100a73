"""`check` does not pass a window in which a segment lacks the files of access nodes."""

import json

from lasting_cluster import Cluster, write_scenario


def list_reasons(cluster):
    result = cluster.run_program("check", "--json", cluster.directory, expected_statuses=(0, 1, 3))
    reasons = json.loads(result.stdout)["invalid_reasons"]
    assert result.returncode != 0 or not reasons
    return [reason for reason in reasons if "no record file" in reason]


def remove_access_node_files(segment):
    """The small files of other roles are in the same pack, so they are removed too."""
    for path in [*segment.glob("history/access-node-*"), segment / "history/packed.records"]:
        path.unlink()


def test_node_that_was_paused_at_the_rotation_needs_no_new_file(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster("--segment-s", 600)
        cluster.wait_until_healthy()
        cluster.run_command("fault", "pause", "satellite:*", "cell:town")
        cluster.run_program("export", cluster.directory, "faults")  # Starts segment 2.
        cluster.run_command("fault", "heal", "satellite:*", "cell:town")
        cluster.wait_until_time(cluster.get_status()["time_s"] + 2)
        cluster.wait_until_healthy()
    # Earlier programs gave a paused node no file.
    remove_access_node_files(cluster.directory / "segments/00000002")
    assert list_reasons(cluster) == []


def test_segment_without_access_node_files_is_invalid(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster("--segment-s", 2)
        cluster.wait_until_healthy()
        cluster.run_command("fault", "kill", "cell:town")
        cluster.wait_until_time(cluster.get_status()["time_s"] + 8)

    assert list_reasons(cluster) == [], "a dead node needs no file"
    remove_access_node_files(sorted(cluster.directory.glob("segments/*"))[-3])
    assert len(list_reasons(cluster)) == 1
