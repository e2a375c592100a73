"""A first admission within a booking ranks ahead of ships that have stayed beyond theirs."""

import pytest
import skylease
from ring_cluster import list_users, run_for, start_ring

TERMS = {"min_rate_bps": 60_000_000}
PORT = {"lat_deg": 0.9, "lon_deg": 100.2}
CALL_DURATION_S = 5


def book_port(client, start_s, end_s):
    """Returns the users that have booked before the first refusal."""
    users = []
    while True:
        user = client.create_terminal(**PORT).user
        try:
            client.create_booking(
                user, TERMS, {**PORT, "start_s": start_s, "end_s": end_s, "delay_s": 0})
        except skylease.ApiError:
            return users
        users.append(user)


def test_booked_ships_displace_those_whose_bookings_have_ended(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        first_start_s = cluster.get_status()["time_s"] + 8
        starts_s = [first_start_s + CALL_DURATION_S * index for index in range(4)]
        groups = [book_port(client, start_s, start_s + CALL_DURATION_S - 1)
                  for start_s in starts_s[:-1]]
        groups.append(book_port(client, starts_s[-1], starts_s[-1] + 3600))
        if not all(groups):
            pytest.skip("a call ended before it was booked")
        for start_s, users in zip(starts_s, groups):
            cluster.wait_until_time(start_s + 0.5)
            client.update_terminals({"user": user, "admission": TERMS} for user in users)
        run_for(cluster, 6)
        suspended_users = list_users(client, "suspended") & set(groups[-1])
        assert not suspended_users
