"""Clients that change terminals and bookings, and the states that they expect.

Each terminal has one writer, which repeats a change until it knows the outcome. Its name ends with
a rising counter, so the bounds in `check_name` decide whether concurrent reads are linearizable.
"""

import dataclasses
import itertools
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from process_cluster import wait_until

FLEETS = ("red", "blue")
TERMS_DEFAULTS = {"min_rate_bps": 0, "min_uplink_bps": 0, "max_uplink_bps": 0, "priority": 0,
                  "max_links": 3}
DAY_S = 86_400


def choose_longitude():
    return round(random.uniform(-30, 130), 3)


def make_name(counter):
    return f"{uuid.uuid4().hex[:12]} {counter}"


def choose_terms():
    return {"min_rate_bps": random.choice([0, 64_000, 500_000, 2_000_000]),
            "min_uplink_bps": random.choice([0, 0, 32_000, 1_000_000]),
            "max_uplink_bps": random.choice([0, 3_000_000]),
            "priority": random.randrange(4), "max_links": random.choice([1, 2, 3])}


@dataclasses.dataclass
class ExpectedTerminal:
    user: int
    settings: dict
    terms: dict | None
    waypoints: list | None = None
    bookings: dict = dataclasses.field(default_factory=dict)
    demands: dict = dataclasses.field(default_factory=dict)
    sent_counter: int = 0
    visible_counter: int = 0
    is_deleted: bool = False
    may_be_suspended: bool = False

    def get_longitude(self, time_s):
        if not self.waypoints:
            return self.settings["lon_deg"]
        start, end = next((leg for leg in itertools.pairwise(self.waypoints)
                           if time_s < leg[1]["time_s"]), self.waypoints[-2:])
        share = min(1, max(0, (time_s - start["time_s"]) / (end["time_s"] - start["time_s"])))
        return start["lon_deg"] + share * (end["lon_deg"] - start["lon_deg"])

    def list_setting_differences(self, state):
        differences = {key: (state[key], value) for key, value in self.settings.items()
                       if key != "lon_deg" and state[key] != value}
        # A terminal on an itinerary is up to one step behind.
        recent_deg = [self.get_longitude(state["time_s"] + offset_s) for offset_s in range(-62, 3)]
        if not min(recent_deg) - 0.1 <= state["lon_deg"] <= max(recent_deg) + 0.1:
            differences["lon_deg"] = (state["lon_deg"], recent_deg[-3])
        return differences

    def list_service_differences(self, state):
        if self.terms is None:
            is_idle = state["admission"] in ("inactive", "released") and not state["links"]
            return {} if is_idle else {"admission": state["admission"], "links": state["links"]}
        if self.may_be_suspended and state["admission"] == "suspended":
            return {}
        expected = {**TERMS_DEFAULTS, **self.terms, "admission": "admitted",
                    "change_pending": False}
        for key, minimum in ("demand_bps", "min_rate_bps"), ("uplink_demand_bps", "min_uplink_bps"):
            expected[key] = max(self.demands.get(key, 0), expected[minimum])
        differences = {key: (state[key], value) for key, value in expected.items()
                       if state[key] != value}
        rate_bps = sum(link["rate_bps"] for link in state["links"]
                       if link["origin"] != "protection")
        if rate_bps < state["min_rate_bps"] or state["uplink_rate_bps"] < state["min_uplink_bps"]:
            differences["rates"] = (rate_bps, state["uplink_rate_bps"])
        return differences


class Customers:
    def __init__(self, record, writer_count):
        self.record = record
        self.terminals = {}
        self.writers = [self.create_terminal().user for _ in range(writer_count)]

    def create_terminal(self, terms=None, **overrides):
        settings = {"lat_deg": 0, "lon_deg": choose_longitude(), "name": make_name(0),
                    "fleet": random.choice(FLEETS),
                    "terminal_type": random.choice([None, "small"]), **overrides}
        body = {**settings, **({"admission": terms} if terms else {})}
        response = self.record.send_change("POST", "/v1/terminals", body)
        assert response.status == 201, response
        settings.pop("outside_host", None)
        user = response.body["user"]
        self.record.check_promise("identifiers are not reused", user not in self.terminals, user)
        self.terminals[user] = ExpectedTerminal(user, settings, terms)
        return self.terminals[user]

    def list_live_terminals(self):
        return [terminal for terminal in list(self.terminals.values()) if not terminal.is_deleted]

    def change_terminal(self, terminal, method, suffix, body=None):
        response = self.record.send_change(method, f"/v1/terminals/{terminal.user}{suffix}", body)
        self.record.check_promise("a valid change is accepted", response.status in (200, 202),
                                  (terminal.user, suffix, body, response))

    def change_settings(self, terminal):
        terminal.sent_counter += 1
        settings = {"name": make_name(terminal.sent_counter), "fleet": random.choice(FLEETS)}
        demands = {key: random.randrange(10**6) for key in ("demand_bps", "uplink_demand_bps")}
        self.change_terminal(terminal, "PATCH", "", settings | demands)
        terminal.settings.update(settings)
        terminal.demands = demands
        terminal.visible_counter = terminal.sent_counter

    def move_terminal(self, terminal, lon_deg=None):
        position = {"lat_deg": 0, "lon_deg": lon_deg or choose_longitude()}
        self.change_terminal(terminal, "PUT", "/position", position)
        terminal.settings.update(position)
        terminal.waypoints = None

    def choose_waypoints(self, terminal, lead_s=0):
        time_s = round(self.record.get_time_s())
        start_deg = round(terminal.get_longitude(time_s), 3)
        end_deg = min(130, max(-30, round(start_deg + random.uniform(-8, 8), 3)))
        return [{"time_s": time_s + lead_s, "lat_deg": 0, "lon_deg": start_deg},
                {"time_s": time_s + lead_s + 200, "lat_deg": 0, "lon_deg": end_deg}]

    def follow_itinerary(self, terminal):
        waypoints = self.choose_waypoints(terminal)
        self.change_terminal(terminal, "PUT", "/itinerary", {"waypoints": waypoints})
        terminal.waypoints = waypoints

    def start_voyage(self, terminal):
        """Books and follows an itinerary that crosses 12 degrees of longitude every 150 s."""
        time_s = round(self.record.get_time_s())
        terminal.waypoints = [
            {"time_s": time_s + 150 * index, "lat_deg": 0,
             "lon_deg": terminal.settings["lon_deg"] + 12 * (index % 2)} for index in range(12)]
        body = {"terms": terminal.terms,
                "itinerary": {"waypoints": terminal.waypoints, "delay_s": 5}}
        response = self.record.send_change("POST", "/v1/bookings", {"user": terminal.user, **body})
        terminal.bookings[response.body["id"]] = body
        self.change_terminal(terminal, "PUT", "/itinerary", {"waypoints": terminal.waypoints})
        return terminal

    def change_terms(self, terminal):
        terms = choose_terms()
        self.change_terminal(terminal, "PUT", "/admission", terms)
        terminal.terms = terms

    def release_admission(self, terminal):
        self.change_terminal(terminal, "DELETE", "/admission")
        terminal.terms = None

    def change_booking(self, terminal):
        """Creates, changes or cancels a booking, and follows half of the current ones."""
        booking_id = random.choice([None, *terminal.bookings])
        if booking_id and (random.random() < 0.5 or len(terminal.bookings) > 5):
            response = self.record.send_change("DELETE", f"/v1/bookings/{booking_id}")
            expected_statuses = (200, 404) if self.may_have_ended(terminal, booking_id) else (200,)
            self.record.check_promise("a valid change is accepted",
                                      response.status in expected_statuses, (booking_id, response))
            del terminal.bookings[booking_id]
            return
        if len(terminal.bookings) > 5 or (booking_id and self.may_have_ended(terminal, booking_id)):
            return
        lead_s = random.choice([0, DAY_S])
        waypoints = self.choose_waypoints(terminal, lead_s)
        body = {"terms": {**choose_terms(), "min_rate_bps": random.randrange(1, 3000) * 1000},
                "itinerary": {"waypoints": waypoints, "delay_s": 5}}
        response = (self.record.send_change("PUT", f"/v1/bookings/{booking_id}", body) if booking_id
                    else self.record.send_change("POST", "/v1/bookings",
                                                 {"user": terminal.user, **body}))
        if not self.record.check_promise("a valid change is accepted",
                                         response.status in (200, 201), (body, response)):
            return
        terminal.bookings[response.body["id"]] = body
        if lead_s == 0 and random.random() < 0.5:
            self.change_terminal(terminal, "PUT", "/itinerary", {"waypoints": waypoints})
            terminal.waypoints = waypoints

    def may_have_ended(self, terminal, booking_id):
        end_s = terminal.bookings[booking_id]["itinerary"]["waypoints"][-1]["time_s"]
        return end_s < self.record.get_time_s() + 60

    def check_bookings(self, terminal, bookings):
        def summarize(booking):
            return ({key: booking["terms"].get(key, value)
                     for key, value in TERMS_DEFAULTS.items()}, booking["itinerary"]["waypoints"])

        listed = {booking["id"]: summarize(booking) for booking in bookings
                  if booking["user"] == terminal.user}
        expected = {key: summarize(body) for key, body in terminal.bookings.items()
                    if key in listed or not self.may_have_ended(terminal, key)}
        self.record.check_promise("bookings are those that were confirmed", listed == expected,
                                  (terminal.user, listed, expected))

    def run_writer_step(self, index):
        terminal = self.terminals[self.writers[index]]
        path = f"/v1/terminals/{terminal.user}"
        if random.random() < 0.04:
            terminal.is_deleted = True
            self.change_terminal(terminal, "DELETE", "")
            response = self.record.repeat_call("GET", path)
            self.record.check_promise("a deleted terminal gets 404", response.status == 404,
                                      response)
            self.writers[index] = self.create_terminal(random.choice([None, choose_terms()])).user
            return
        [change] = random.choices(
            [self.change_settings, self.move_terminal, self.follow_itinerary, self.change_terms,
             self.release_admission, self.change_booking], [3, 2, 1, 3, 0.5, 4])
        change(terminal)
        if change == self.change_booking:
            page = self.record.repeat_call("GET", f"/v1/bookings?user={terminal.user}")
            self.check_bookings(terminal, page.body["bookings"])
        state = self.record.repeat_call("GET", path)
        differences = (terminal.list_setting_differences(state.body) if state.status == 200
                       else state)
        self.record.check_promise("a read shows every confirmed change", not differences,
                                  (differences, state))

    def check_name(self):
        terminal = self.terminals[random.choice(self.writers)]
        lowest_counter = terminal.visible_counter
        response = self.record.send_call("GET", f"/v1/terminals/{terminal.user}")
        if response.status == 404:
            self.record.check_promise("reads are linearizable", terminal.is_deleted, response)
        if response.status != 200 or response.body["is_stale"]:
            return
        counter = int(response.body["name"].split()[1])
        self.record.check_promise("reads are linearizable",
                                  lowest_counter <= counter <= terminal.sent_counter,
                                  (lowest_counter, response))
        terminal.visible_counter = max(terminal.visible_counter, counter)


class ContendedPort:
    """Buyers that book and cancel the same capacity, of which one buyer measures the amount."""

    TERMS = {"min_rate_bps": 60_000_000}
    STAY = {"lat_deg": 0, "lon_deg": -120, "start_s": 2 * DAY_S, "end_s": 3 * DAY_S}

    def __init__(self, record, customers, buyer_count):
        self.record = record
        self.users = [customers.create_terminal(fleet="port", terminal_type=None).user
                      for _ in range(buyer_count)]
        self.bookings = {user: [] for user in self.users}
        self._lock = threading.Lock()
        self.capacity = self.measure_capacity()
        assert 1 < self.capacity < 3 * buyer_count, self.capacity

    def count_bookings(self):
        with self._lock:
            return sum(map(len, self.bookings.values()))

    def try_book(self, user):
        response = self.record.send_change(
            "POST", "/v1/bookings", {"user": user, "terms": self.TERMS, "itinerary": self.STAY})
        assert response.status in (201, 409), response
        if response.status == 201:
            with self._lock:
                self.bookings[user].append(response.body["id"])
        return response.status == 201

    def cancel_booking(self, user):
        with self._lock:
            booking_id = self.bookings[user].pop()
        response = self.record.send_change("DELETE", f"/v1/bookings/{booking_id}")
        self.record.check_promise("a valid change is accepted", response.status == 200, response)

    def measure_capacity(self):
        """Books until the port is full. No other buyer may run."""
        while self.try_book(min(self.users, key=lambda user: len(self.bookings[user]))):
            pass
        return self.count_bookings()

    def run_buyer_step(self, user):
        if len(self.bookings[user]) >= 6 or (self.bookings[user] and random.random() < 0.3):
            self.cancel_booking(user)
        elif self.try_book(user):
            count = self.count_bookings()
            self.record.check_promise("capacity is not sold twice", count <= self.capacity, count)


class OverfullPort:
    """Residents and booked ships outrank the visitors that fill the beams before the ships."""

    TERMS = {"min_rate_bps": 70_000_000, "min_uplink_bps": 1_000_000}
    LON_DEG = -80
    HOME_LONGITUDES_DEG = [*range(135, 180, 3), *range(-179, -135, 3)]

    def __init__(self, record, customers):
        self.customers = customers
        self.residents = self.admit_terminals([self.LON_DEG] * 2)
        self.ships = self.admit_terminals([-60, -50])
        stay = [{"time_s": time_s, "lat_deg": 0, "lon_deg": self.LON_DEG} for time_s in (0, DAY_S)]
        for ship in self.ships:
            body = {"terms": self.TERMS, "itinerary": {"waypoints": stay}}
            response = record.send_change("POST", "/v1/bookings", {"user": ship.user, **body})
            ship.bookings[response.body["id"]] = body
        self.visitors = self.admit_terminals(self.HOME_LONGITUDES_DEG)
        for terminal in self.visitors:
            terminal.may_be_suspended = True
        self.move_visitors(itertools.repeat(self.LON_DEG))
        for ship in self.ships:
            self.customers.move_terminal(ship, self.LON_DEG)

    def admit_terminals(self, longitudes_deg):
        def admit_terminal(lon_deg):
            terminal = self.customers.create_terminal(self.TERMS, lon_deg=lon_deg, fleet="port",
                                                      terminal_type=None)
            wait_until(lambda: not terminal.list_service_differences(
                self.customers.record.repeat_call("GET", f"/v1/terminals/{terminal.user}").body))
            return terminal

        with ThreadPoolExecutor(len(longitudes_deg)) as executor:
            return list(executor.map(admit_terminal, longitudes_deg))

    def move_visitors(self, longitudes_deg):
        visitors = [self.customers.terminals[visitor.user] for visitor in self.visitors]
        with ThreadPoolExecutor(len(visitors)) as executor:
            list(executor.map(self.customers.move_terminal, visitors, longitudes_deg))

    def run_ship_step(self):
        """One ship leaves the port and returns, and the other stays."""
        ship = self.customers.terminals[self.ships[0].user]
        self.customers.move_terminal(ship, -60)
        time.sleep(1)
        self.customers.move_terminal(ship, self.LON_DEG)
