"""Documented procedures that do not end."""

from customer_cluster import admit_customers, connect_client, request_json
from expected_failure import assert_promise, mark_known_issue, poll_condition
from lasting_cluster import Cluster, write_scenario
from ring_cluster import NO_SPLITS, run_for
from test_upgrade import hosts, upgrade_without_host_c  # noqa: F401


@mark_known_issue("a minimum keeps its link to a drained node if it has only one alternative")
def test_node_with_one_alternative_is_drained(program, tmp_path):
    scenario = write_scenario(tmp_path, NO_SPLITS)
    cells = ('{ name = "p", lat_deg = 60, lon_deg = 10 }, '
             '{ name = "q", lat_deg = 60, lon_deg = 10.05 }')
    scenario.write_text(
        scenario.read_text().replace("ground_cells = [", f"ground_cells = [{cells}, "))
    with Cluster(program, tmp_path / "state", scenario) as cluster:
        cluster.start_cluster()
        admit_customers(connect_client(cluster), 10, lat_deg=60, lon_deg=10)
        run_for(cluster, 2)
        result = cluster.run_program("drain", "--state", cluster.directory, "cell:p",
                                     "--timeout-s", 10, expected_statuses=(0, 3))
        assert_promise(result.returncode == 0, result.stderr)


@mark_known_issue("the import of an upgrade never ends if a machine with terminal hosts is lost")
def test_import_ends_without_a_lost_machine(hosts):  # noqa: F811
    client = connect_client(upgrade_without_host_c(hosts))

    def read_page():
        return request_json(client, "GET", "/v1/terminals")

    assert_promise(poll_condition(lambda: read_page()[0] == 200, 10), read_page())
