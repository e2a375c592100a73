"""Requests within a booking are granted at the booked rank, whatever the state of the port."""

import time

from process_cluster import TIMEOUT_S, wait_until
from ring_cluster import create_users, list_users, move_users, start_ring

TERMS = {"min_rate_bps": 40_000_000}
PORT_LAT_DEG = 0.9
PORT_LON_DEG = 100.2


def test_booked_requests_are_granted_in_an_overfull_port(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        ferry = client.create_terminal(0, -30)
        ferry.request_admission(128_000, timeout_s=TIMEOUT_S)
        newcomer = client.create_terminal(PORT_LAT_DEG, PORT_LON_DEG)
        time_s = client.get_status().time_s
        for ship in (ferry, newcomer):
            client.create_booking(ship.user, TERMS, {
                "lat_deg": PORT_LAT_DEG, "lon_deg": PORT_LON_DEG, "start_s": time_s,
                "end_s": time_s + 3600})
        visitors = [user for index in range(10)
                    for user in create_users(client, 5, -170 + 15 * index, **TERMS)]
        move_users(client, visitors, PORT_LAT_DEG, PORT_LON_DEG)
        wait_until(lambda: len(list_users(client, "suspended")) > 5)
        ferry.set_position(PORT_LAT_DEG, PORT_LON_DEG)

        state = ferry.request_admission(**TERMS, timeout_s=TIMEOUT_S)
        assert (state.min_rate_bps, state.change_refusal) == (TERMS["min_rate_bps"], None)
        state = newcomer.request_admission(**TERMS, timeout_s=TIMEOUT_S)
        assert state.admission in ("admitted", "suspended")
        # Without its booked rank, the ferry would wait behind the suspended visitors.
        time.sleep(2)
        ferry.wait_until(lambda state: state.admission == "admitted" and sum(
            link.rate_bps for link in state.links) >= TERMS["min_rate_bps"], 20)
        cluster.run_command("down")
        for report in cluster.check_safety():
            assert report["violations"]["lost_admission"] == 0
