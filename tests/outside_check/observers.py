"""Clients that only read: streams, a fleet's token and service records."""

import collections
import contextlib
import itertools
import random
import time

import skylease

STEADY_FLEET = "steady"
STEADY_TERMS = {"min_rate_bps": 256_000, "min_uplink_bps": 64_000}
# Grants carry bytes before the acknowledgement, from which on a minimum is owed.
FIRST_GRANT_LEAD_S = 1.75


def connect_client(record, token=None):
    urls = list(record.urls.values())
    return skylease.Client(random.sample(urls, len(urls)), token or record.token, timeout_s=5)


@contextlib.contextmanager
def tolerate_stream_end(record):
    try:
        yield
    except skylease.ApiError as error:
        record.check_promise("a stream ends only with a transient error",
                             error.status in (429, 503), error)
        time.sleep(0.3)
    except OSError:
        time.sleep(0.3)


class GrantObserver:
    def __init__(self, record, user):
        self.record = record
        self.user = user
        self.versions = collections.Counter()

    def read_stream(self):
        with tolerate_stream_end(self.record):
            for state in connect_client(self.record).get_terminal(self.user).stream_grants(20):
                self.record.write_line(stream="grants", state=str(state))
                self.record.check_promise("an admission is never dropped",
                                          state.admission in ("admitted", "suspended"), state)
                for link in state.links:
                    self.record.check_promise(
                        "versions only rise", link.version >= self.versions[link.access_node],
                        (self.versions[link.access_node], state))
                    self.versions[link.access_node] = link.version

    def read_schedules(self):
        """Follows an access node that has served the user."""
        if not self.versions:
            return time.sleep(1)
        node = max(self.versions, key=self.versions.get)
        previous_epoch = None
        with tolerate_stream_end(self.record):
            for schedule in connect_client(self.record).stream_schedules(node, 10):
                ranges = sorted(zip(schedule["beams"], schedule["first_units"],
                                    schedule["unit_counts"]))
                self.record.check_promise("no unit is granted twice", all(
                    (beam, first_unit + count) <= following[:2]
                    for (beam, first_unit, count), following in itertools.pairwise(ranges)),
                    schedule)
                self.record.check_promise("a schedule stream omits no epoch",
                                          previous_epoch in (None, schedule["epoch"] - 1),
                                          (node, previous_epoch, schedule["epoch"]))
                previous_epoch = schedule["epoch"]


class FleetObserver:
    """Follows one fleet with that fleet's token."""

    def __init__(self, record, fleet, foreign_user):
        self.record = record
        self.fleet = fleet
        self.foreign_user = foreign_user
        self.token = connect_client(record).create_fleet_token(fleet)
        self.states = {}

    def read_stream(self):
        with tolerate_stream_end(self.record):
            self.states = {}
            for state in connect_client(self.record, self.token).stream_events(timeout_s=300):
                self.record.write_line(stream="events", state=str(state))
                if state.admission == "deleted":
                    self.states.pop(state.user, None)
                    continue
                self.record.check_promise("a fleet's token reads only its fleet",
                                          state.fleet == self.fleet, state)
                self.states[state.user] = state

    def read_terminals(self):
        page = self.record.send_call("GET", "/v1/terminals", token=self.token)
        self.record.check_promise("a fleet's token works on every machine",
                                  page.status in (0, 200, 503), page)
        self.record.check_promise("a fleet's token reads only its fleet", all(
            state["fleet"] == self.fleet for state in page.body.get("terminals", [])), page)
        for suffix in "", "/usage":
            response = self.record.send_call(
                "GET", f"/v1/terminals/{self.foreign_user}{suffix}", token=self.token)
            self.record.check_promise("a fleet's token reads only its fleet",
                                      response.status in (0, 404, 503), response)


class UsageObserver:
    """Reads the service records of terminals whose minimum never changes."""

    def __init__(self, record, users):
        self.record = record
        self.users = users
        self.first_epochs = {}

    def read_usage(self):
        user = random.choice(self.users)
        start_s = self.record.get_time_s()
        response = self.record.send_call("GET", f"/v1/terminals/{user}/usage")
        usage = response.body
        if response.status != 200 or not usage["served_s"]:
            return
        total_s = usage["served_s"] + usage["outage_s"] + usage["unknown_s"]
        # The admission's time, from the bounds of the response's time.
        earliest_s, latest_s = self.first_epochs.setdefault(
            user, (start_s - total_s - 0.3, self.record.get_time_s() - total_s + 0.3))
        self.record.check_promise(
            "records account for all time",
            start_s - latest_s <= total_s <= self.record.get_time_s() - earliest_s,
            (earliest_s, latest_s, start_s, usage))
        for direction, term in ("downlink", "min_rate_bps"), ("uplink", "min_uplink_bps"):
            carried_s = 8 * usage[f"{direction}_bytes"] / STEADY_TERMS[term]
            self.record.check_promise(
                "bytes agree with the served time",
                -0.2 <= carried_s - usage["served_s"] <= usage["outage_s"] + FIRST_GRANT_LEAD_S,
                (direction, carried_s, usage))

    def list_outages(self, users, start_s):
        """Returns the lost time of each user since `start_s`, and the causes."""
        lost_s, causes = collections.Counter(), set()
        for user in users:
            usage = self.record.repeat_call("GET", f"/v1/terminals/{user}/usage").body
            for outage in usage["outages"]:
                if outage["start_s"] >= start_s:
                    lost_s[user] += outage["duration_s"]
                    causes.add(outage["cause"])
        return lost_s, causes
