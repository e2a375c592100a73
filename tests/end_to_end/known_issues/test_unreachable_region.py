"""`status` while a region's replicas are cut from all gateways."""

from expected_failure import assert_promise, mark_known_issue, poll_condition
from process_cluster import wait_until
from ring_cluster import read_samples, start_ring


@mark_known_issue("status says serving while a region's leader reaches no gateway")
def test_status_reports_a_leader_without_gateway_contact(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        client.inject_fault("cut", "controller:0.*", None, peer="gateway:*")
        wait_until(lambda: any(read_samples(client, "skylease_controller_gateways_unreachable{")))
        assert_promise(poll_condition(lambda: not cluster.get_status()["serving"], 3),
                       "serving is true")
