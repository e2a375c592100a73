"""A replica's disk hangs during `replace`."""

from expected_failure import assert_promise, mark_known_issue, poll_condition
from hung_disks import block_exit
from lasting_cluster import Cluster, write_scenario
from process_cluster import find_node_processes


@mark_known_issue("the launcher erases a disk long after the quorum check of replace")
def test_replace_erases_no_log_that_the_quorum_needs(program, tmp_path):
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy()
        marker_path = cluster.directory / "data/controller-2/marker"
        marker_path.touch()
        with block_exit(find_node_processes(cluster.directory)["controller-2"]):
            cluster.run_program("replace", "--state", cluster.directory, "controller:0.2",
                                "--timeout-s", 3, expected_statuses=(2, 3))
            cluster.run_command("fault", "kill", "controller:0.1", "duration_s=0", "disk=empty")
        assert_promise(not poll_condition(lambda: not marker_path.exists(), 5),
                       "the second of three logs was erased")
