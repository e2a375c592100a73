"""The origin of an idle terminal's only link after a restart of the cluster."""

import time

from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import Cluster, write_scenario


@mark_known_issue("an idle terminal with one link keeps the origin restore")
def test_only_link_of_an_idle_terminal_is_adopted(program, tmp_path):
    def count_restore_links():
        return sum(link.origin == "restore"
                   for state in client.list_terminals() for link in state.links)

    with Cluster(program, tmp_path / "state", write_scenario(tmp_path)) as cluster:
        cluster.start_cluster()
        client = cluster.connect_client()
        client.create_terminals(
            {"lat_deg": index % 20 / 10 - 1, "lon_deg": 9 + index / 50,
             "admission": {"max_links": 1}} for index in range(100))
        client.wait_for_answers()
        time.sleep(3)
        cluster.run_command("down")
        cluster.start_cluster()
        client = cluster.connect_client()
        time.sleep(3)
        assert_promise(poll_condition(lambda: count_restore_links() == 0, 10),
                       "links keep the origin restore")
