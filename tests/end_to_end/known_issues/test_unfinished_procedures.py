"""Documented procedures that do not end."""

from customer_cluster import connect_client, request_json
from expected_failure import assert_promise, mark_known_issue, poll_condition
from test_upgrade import hosts, upgrade_without_host_c  # noqa: F401


@mark_known_issue("the import of an upgrade never ends if a machine with terminal hosts is lost")
def test_import_ends_without_a_lost_machine(hosts):  # noqa: F811
    client = connect_client(upgrade_without_host_c(hosts))

    def read_page():
        return request_json(client, "GET", "/v1/terminals")

    assert_promise(poll_condition(lambda: read_page()[0] == 200, 10), read_page())
