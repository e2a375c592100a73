"""Listings of customers whose rows exceed the size of a host's answer."""

from concurrent.futures import ThreadPoolExecutor

from ring_cluster import start_ring

CUSTOMER_COUNT = 400


def test_listing_has_every_customer_with_long_itineraries(program, tmp_path):
    with start_ring(program, tmp_path) as (_, client):
        initial_users = [state.user for state in client.list_terminals()]
        users = [state.user for state in client.create_terminals(
            [{"lat_deg": 0, "lon_deg": 20}] * CUSTOMER_COUNT)]

        def book_voyages(user):
            for day in range(1, 11, 2):
                waypoints = [{"time_s": 86_400 * day + 1800 * index, "lat_deg": 0.05 * (index % 2),
                              "lon_deg": 20 + 0.05 * index} for index in range(64)]
                client.create_booking(user, {"min_rate_bps": 64_000}, {"waypoints": waypoints})

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(book_voyages, users))
        assert [state.user for state in client.list_terminals()] == sorted(initial_users + users)
