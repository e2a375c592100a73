"""Quotes, bookings and itineraries through the Python client, on a cluster that `up` started."""

import json

import pytest
import skylease

from lasting_cluster import USER_COUNT, Cluster, write_scenario
from process_cluster import TIMEOUT_S, wait_until
from ring_cluster import read_samples, start_ring

TERMS = {"min_rate_bps": 20_000_000}
DAY_S = 86_400
EVERY_FOURTH_SATELLITE = [f"satellite:{index}" for index in range(1, 49, 4)]
PORT = """
shells = [{{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }}]
gateways = [{{ lat_deg = 0, lon_deg = 9 }}, {{ lat_deg = 4, lon_deg = 22 }}]
run = {{ duration_s = 6300 }}

[[populations]]
name = "ships"
kind = "ship"
count = 20
area = {{ lat_deg = 0, lon_deg = -20, radius_km = 10 }}
heading_deg = 90
speed_kmh = 2000
book_route = {book_route}
min_rate_kbps = 5000
arrival_s = [{ship_arrival_s}, {ship_arrival_s}]

[[populations]]
name = "buyers"
count = 40
area = {{ lat_deg = 0, lon_deg = 10, radius_km = 10 }}
min_rate_kbps = 5000
arrival_s = [4, 8]
"""


@pytest.fixture(scope="module")
def cluster(program, tmp_path_factory):
    directory = tmp_path_factory.mktemp("bookings")
    with Cluster(program, directory / "state", write_scenario(directory)) as started:
        started.start_cluster()
        started.wait_until_healthy()
        yield started


def make_stay(client, lon_deg, start_s, end_s):
    time_s = client.get_status().time_s
    return {"lat_deg": 0, "lon_deg": lon_deg, "start_s": time_s + start_s, "end_s": time_s + end_s}


def test_each_quote_agrees_with_the_admission_that_follows(cluster):
    client = cluster.connect_client()
    first_quote = client.quote_position(TERMS, 0, 100)
    users = []
    while (quote := client.quote_position(TERMS, 0, 100)).fits:
        terminal = client.create_terminal(0, 100)
        users.append(terminal.user)
        assert terminal.request_admission(**TERMS, timeout_s=TIMEOUT_S).admission == "admitted"
    assert len(users) >= first_quote.max_count > 5
    assert (quote.verdict.reason, quote.verdict.bottleneck.kind) == ("no_capacity", "downlink")
    assert quote.max_count == 0 and quote.highest_rate_bps < TERMS["min_rate_bps"]
    area = client.list_fullest_areas()[0]
    assert area.lon_deg == pytest.approx(100, abs=0.5) and area.used_share > 0.9
    assert client.quote_position(TERMS, 70, 0).verdict.reason == "no_coverage"
    client.delete_terminals(users)


BAD_ITINERARIES = [
    ({}, "lat_deg"),
    ({"waypoints": [{"time_s": 1, "lat_deg": 0, "lon_deg": 0}]}, "2 to 64"),
    ({"waypoints": [{"time_s": 5, "lat_deg": 0, "lon_deg": 0}] * 2}, "waypoints[1].time_s"),
    ({"lat_deg": 0, "lon_deg": 0, "start_s": 0, "end_s": 0.5}, "has ended"),
    ({"lat_deg": 0, "lon_deg": 0, "start_s": 0, "end": "2100-01-01T00:00:00Z"}, "30 days"),
    ({"lat_deg": 0, "lon_deg": 0, "start": "soon", "end_s": 9}, "itinerary.start"),
    ({"lat_deg": 0, "lon_deg": 0, "start_s": 0, "end_s": 9, "radius_km": 501}, "radius_km"),
]


@pytest.mark.parametrize("itinerary, expected_text", BAD_ITINERARIES)
def test_bad_itinerary_is_named(cluster, itinerary, expected_text):
    with pytest.raises(skylease.ApiError) as error:
        cluster.connect_client().quote_itinerary(TERMS, itinerary)
    assert error.value.status == 400 and expected_text in error.value.message


def test_bookings_hold_through_a_voyage_and_a_restore(cluster, tmp_path):
    client = cluster.connect_client()
    ships = [client.create_terminal(0, 60, fleet="ferries") for _ in range(2)]
    ships[0].request_admission(**TERMS, timeout_s=TIMEOUT_S)
    time_s = client.get_status().time_s
    waypoints = [{"time_s": time_s + offset_s, "lat_deg": 0, "lon_deg": lon_deg}
                 for offset_s, lon_deg in [(0, 60), (10, 60.7), (DAY_S, 60.7)]]
    voyage = client.create_booking(ships[0].user, TERMS, {"waypoints": waypoints, "delay_s": 5})
    assert voyage.state == "active"
    ships[0].follow_itinerary(waypoints)

    stay = make_stay(client, 130, 20 * DAY_S, 21 * DAY_S)
    large_terms = {"min_rate_bps": client.quote_itinerary(TERMS, stay).highest_rate_bps}
    call = client.create_booking(ships[1].user, large_terms, stay)
    with pytest.raises(skylease.BookingRefused) as refusal:
        client.change_booking(voyage.id, large_terms, stay)
    assert refusal.value.verdict.lon_deg == pytest.approx(130, abs=0.6)
    assert stay["start_s"] - 1 <= refusal.value.verdict.time_s <= stay["end_s"]
    assert client.get_booking(voyage.id) == voyage
    wait_until(lambda: ships[0].get_state().lon_deg == 60.7)
    cluster.wait_until_time(time_s + 15)
    cluster.wait_until_healthy(USER_COUNT + 1)

    cluster.run_command("backup", "--output", tmp_path / "backup")
    cluster.run_command("down")
    assert all(report["violations"]["lost_admission"] == 0 for report in cluster.check_safety())
    with Cluster(cluster.program, tmp_path / "restored") as restored:
        restored.run_command("restore", tmp_path / "backup")
        restored.start_cluster()
        restored.wait_until_healthy(USER_COUNT + 1)
        client = restored.connect_client()
        assert list(client.list_bookings(fleet="ferries")) == sorted([voyage, call],
                                                                     key=lambda each: each.id)
        page = client.transport.send_request("GET", "/v1/bookings?limit=1")
        assert page["next_id"] == max(voyage.id, call.id), json.dumps(page)
        assert not client.quote_position(large_terms, 0, 130).fits
        client.cancel_booking(call.id)
        assert client.quote_itinerary(large_terms, stay).fits
        assert list(client.list_bookings(user=ships[1].user)) == []


def test_retirement_needs_room_for_the_bookings(program, tmp_path):
    with start_ring(program, tmp_path) as (cluster, client):
        stay = make_stay(client, 130, 20 * DAY_S, 21 * DAY_S)
        count = client.quote_itinerary(TERMS, stay).max_count
        ships = [client.create_terminal(0, 130) for _ in range(count)]
        # This ship is admitted in the port that it books, and must count only once there.
        ships[0].request_admission(**TERMS, timeout_s=TIMEOUT_S)
        for ship in reversed(ships):
            client.create_booking(ship.user, TERMS, stay)
        wait_until(lambda: cluster.get_status()["shortfalls"] == [])

        error = cluster.read_error("apply", "--retire", *EVERY_FOURTH_SATELLITE)
        assert f"of {count} minimums do not fit near latitude" in error
        changes = cluster.run_command("apply", "--force", "--at", 36_000,
                                      "--retire", *EVERY_FOURTH_SATELLITE)
        [loss] = [each for each in changes["losses"] if each["kind"] == "capacity"]
        assert loss["lon_deg"] == pytest.approx(130, abs=0.6)
        assert stay["start_s"] <= loss["time_s"] <= stay["end_s"]

        wait_until(lambda: cluster.get_status()["shortfalls"])
        [shortfall] = cluster.get_status()["shortfalls"]
        assert shortfall["minimum_count"] == count
        assert shortfall["count"] == pytest.approx(loss["count"], abs=1)
        assert stay["start_s"] <= shortfall["time_s"] <= stay["end_s"]
        wait_until(lambda: sum(read_samples(client, "skylease_shortfall_minimums")) > 0)


def test_retirement_keeps_the_protection_of_booked_routes(program, tmp_path):
    ships = """
[[populations]]
name = "ships"
kind = "ship"
count = 2
area = { lat_deg = 0, lon_deg = 100, radius_km = 1 }
heading_deg = 0
speed_kmh = 2
book_route = true
min_rate_kbps = 128
arrival_s = [0, 0.5]
"""
    with Cluster(program, tmp_path / "state", write_scenario(tmp_path, suffix=ships)) as cluster:
        cluster.start_cluster()
        cluster.wait_until_healthy(USER_COUNT + 2)
        # One satellite less leaves two in view of the equator, but not of the route's far end.
        changes = cluster.run_command("apply", "--force", "--retire", "satellite:1")
        [loss] = [each for each in changes["losses"] if each["kind"] == "protection"]
        assert loss["count"] == 2 and loss["lat_deg"] > 1 and loss["time_s"] > DAY_S


def test_capacity_counts_booked_routes(run_skylease, tmp_path):
    def estimate_capacity(population, book_route, ship_arrival_s=0):
        path = tmp_path / "port.toml"
        path.write_text(PORT.format(book_route=book_route, ship_arrival_s=ship_arrival_s))
        arguments = ("capacity", path, "--population", population, "--horizon-h", 0, "--json")
        return json.loads(run_skylease(*arguments).stdout)

    port_capacity = estimate_capacity("buyers", "false")["capacity"]
    buyers = estimate_capacity("buyers", "true")
    assert buyers["capacity"] == pytest.approx(port_capacity - 20, abs=6)
    assert estimate_capacity("ships", "false", 10)["capacity"] > port_capacity - 20
    ships = estimate_capacity("ships", "true", 10)
    assert ships["capacity"] == pytest.approx(port_capacity - 40, abs=6)
    # The first tile on the route that shares beams with the port refuses.
    assert 2 < ships["tightest"]["lon_deg"] < 11
