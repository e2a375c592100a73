"""The client and its terminals."""

import json
import os
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from datetime import date
from pathlib import Path
from typing import Literal

from .batches import NewTerminal, TerminalUpdate, send_batches
from .bookings import BookingClient, Waypoint
from .models import AdmissionFilter, Json, Status, TerminalState, parse_status, parse_terminal_state
from .tls import Trust
from .transport import Token, Transport, add_query
from .usage import (
    FleetUsage, TerminalUsage, get_fleet_path, make_usage_path, parse_fleet_usage,
    parse_terminal_usage,
)

DEFAULT_TIMEOUT_S = 10.0
POLL_INTERVAL_S = 0.2
LISTING_PATH = "/v1/terminals"
FaultAction = Literal[
    "kill", "pause", "cut", "hold", "clock_step", "slow_disk", "full_disk", "rerequest", "drain"
]


class Terminal:
    """A handle to one user's terminal. Only a terminal that the API has created can be changed."""

    def __init__(self, transport: Transport, user: int) -> None:
        self.user = user
        self._transport = transport
        self._path = f"/v1/terminals/{user}"

    def __enter__(self) -> "Terminal":
        return self

    def __exit__(self, *exception: object) -> None:
        self.release_admission()

    def get_state(self) -> TerminalState:
        return self._send_request("GET", "")

    def request_admission(
        self,
        min_rate_bps: int = 0,
        *,
        max_links: int = 3,
        protection: Literal["shared", "dedicated"] = "shared",
        require_protection: bool = False,
        priority: int = 0,
        weight: int = 1,
        max_rate_bps: int = 0,
        min_uplink_bps: int = 0,
        max_uplink_bps: int = 0,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> TerminalState:
        """Requests admission and returns the state after the network's answer.

        The `rate` arguments are those of the downlink. Two minimums of 0 request best effort, and a
        maximum of 0 is no limit. After a refusal or a TimeoutError, the terminal repeats its
        request until `release_admission`.

        For an admitted terminal this replaces all terms, so omitted ones return to their defaults.
        If that is refused, the state has the old terms and a `change_refusal`.
        """
        terms = {
            "min_rate_bps": min_rate_bps,
            "max_links": max_links,
            "protection": protection,
            "require_protection": require_protection,
            "priority": priority,
            "weight": weight,
            "max_rate_bps": max_rate_bps,
        }
        # A server of an earlier release rejects these keys.
        if min_uplink_bps or max_uplink_bps:
            terms.update(min_uplink_bps=min_uplink_bps, max_uplink_bps=max_uplink_bps)
        self._send_request("PUT", "/admission", terms)

        def is_answer(state: TerminalState) -> bool:
            if state.awaits_answer or not state.is_stale:
                return not state.awaits_answer
            # A stale state can be from before the request.
            has_terms = all(getattr(state, key) == value for key, value in terms.items())
            has_timed_out = "commit_timeout" in (state.reason, state.change_refusal)
            return has_timed_out or (has_terms and state.admission in ("admitted", "suspended"))

        return self.wait_until(is_answer, timeout_s)

    def release_admission(self) -> TerminalState:
        return self._send_request("DELETE", "/admission")

    def set_demand(self, demand_bps: int, uplink_demand_bps: int | None = None) -> TerminalState:
        """`uplink_demand_bps` None leaves the uplink's demand unchanged."""
        demand: Json = {"demand_bps": demand_bps}
        if uplink_demand_bps is not None:
            demand["uplink_demand_bps"] = uplink_demand_bps
        return self._send_request("PUT", "/demand", demand)

    def set_position(self, lat_deg: float, lon_deg: float) -> TerminalState:
        """Moves the terminal at the start of the next epoch."""
        return self._send_request("PUT", "/position", {"lat_deg": lat_deg, "lon_deg": lon_deg})

    def follow_itinerary(self, waypoints: Iterable[Waypoint]) -> TerminalState:
        """Moves the terminal along `waypoints` until `set_position`. This books nothing."""
        return self._send_request("PUT", "/itinerary", {"waypoints": list(waypoints)})

    def set_name(self, name: str) -> TerminalState:
        """`name` must be unique. An empty one removes the name."""
        return self._send_request("PATCH", "", {"name": name})

    def set_fleet(self, fleet: str) -> TerminalState:
        """An empty `fleet` removes the terminal from its fleet."""
        return self._send_request("PATCH", "", {"fleet": fleet})

    def get_usage(
        self, first_day: date | None = None, last_day: date | None = None
    ) -> TerminalUsage:
        """Returns the service records of these UTC days, by default of the current month."""
        path = make_usage_path(self._path, first_day, last_day)
        return parse_terminal_usage(self._transport.send_request("GET", path))

    def stream_grants(self, timeout_s: float | None = None) -> Generator[TerminalState, None, None]:
        """Yields the current state, then that after each change of the admission, demand or links.

        Raises TimeoutError `timeout_s` after the start, and ApiError when the cluster stops.
        """
        with closing(self._transport.stream_events(f"{self._path}/grants", timeout_s)) as events:
            yield from map(parse_terminal_state, events)

    def wait_until(
        self, predicate: Callable[[TerminalState], bool], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> TerminalState:
        """Returns the first state that satisfies `predicate`, or raises TimeoutError.

        While no stream is free or its states are stale, it polls, and can then miss a state that
        lasts only briefly. It opens a new stream after a change of the network, token or machine.
        """
        deadline_s = time.monotonic() + timeout_s
        while (remaining_s := deadline_s - time.monotonic()) > 0:
            events = self._transport.stream_events_if_free(f"{self._path}/grants", remaining_s)
            with closing(events):
                for event in events:
                    # No event reports a new position, rate or time.
                    state = self.get_state() if event is None else parse_terminal_state(event)
                    if state.is_stale:
                        break
                    if predicate(state):
                        return state
            if time.monotonic() >= deadline_s:
                break
            # This raises the error of the stream if its cause persists.
            if predicate(state := self.get_state()):
                return state
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"{self._path}: timeout_s = {timeout_s} has passed")

    def _send_request(self, method: str, suffix: str, body: Json | None = None) -> TerminalState:
        return parse_terminal_state(self._transport.send_request(method, self._path + suffix, body))


class Client(BookingClient):
    """One cluster's API. `transport` reaches the routes that have no method here."""

    def __init__(
        self,
        url: str | Sequence[str],
        token: Token | Sequence[Token],
        timeout_s: float = DEFAULT_TIMEOUT_S,
        *,
        ca_file: str | Path | None = None,
    ) -> None:
        """Fails over between the URLs of several machines, which have one token or one each.

        A token that is a Path is read for each request, and so follows rotations. HTTPS trusts the
        certificates in the PEM file `ca_file`, or else the system's.
        """
        trust = Trust(Path(ca_file) if ca_file else None)
        self.transport = Transport(url, token, timeout_s, [trust])

    @classmethod
    def from_directory(cls, directory: str | Path, *other_directories: str | Path) -> "Client":
        """Reads the URL, token and certificate from the directory of each running machine."""
        paths = [Path(each, "api.json") for each in (directory, *other_directories)]
        endpoints = [json.loads(path.read_bytes()) for path in paths]
        tokens = [Path(endpoint["token_file"]) for endpoint in endpoints]
        urls = [endpoint["url"] for endpoint in endpoints]
        certificates = [endpoint.get("certificate_file") for endpoint in endpoints]
        trusts = [Trust(Path(path), is_pinned=True) if path else Trust() for path in certificates]
        client = cls(urls, tokens)
        client.transport = Transport(urls, tokens, DEFAULT_TIMEOUT_S, trusts)
        return client

    def create_terminal(
        self,
        lat_deg: float,
        lon_deg: float,
        population: str | None = None,
        *,
        name: str | None = None,
        fleet: str | None = None,
        terminal_type: str | None = None,
    ) -> Terminal:
        """By default, `population` is the first pool until it is used up, then the customers.

        `terminal_type` names an entry of the scenario, and is by default that of the population.
        """
        position: Json = {"lat_deg": lat_deg, "lon_deg": lon_deg}
        body = {**position, "population": population, "name": name, "fleet": fleet}
        if terminal_type is not None:
            body["terminal_type"] = terminal_type
        return self.get_terminal(self.transport.send_request("POST", "/v1/terminals", body)["user"])

    def delete_terminal(self, user: int) -> TerminalState:
        """Releases the admission and frees the name. The identifier is not reused."""
        return parse_terminal_state(self.transport.send_request("DELETE", f"/v1/terminals/{user}"))

    def create_terminals(self, terminals: Iterable[NewTerminal]) -> list[TerminalState]:
        """Returns the durable states in order, before the network answers. Raises BatchError."""
        return send_batches(self.transport, "create", terminals)

    def update_terminals(self, updates: Iterable[TerminalUpdate]) -> list[TerminalState]:
        """As `create_terminals`. Raises ValueError if a user occurs twice."""
        updates = list(updates)
        if len({update["user"] for update in updates}) < len(updates):
            raise ValueError("updates: a user occurs twice")
        return send_batches(self.transport, "update", updates)

    def delete_terminals(self, users: Iterable[int]) -> list[TerminalState]:
        """As `delete_terminal` for each user. Raises BatchError."""
        return send_batches(self.transport, "delete", ({"user": user} for user in users))

    def list_terminals(
        self,
        fleet: str | None = None,
        admission: AdmissionFilter | None = None,
        *,
        search: str | None = None,
        allow_stale: bool = False,
    ) -> Iterator[TerminalState]:
        """Yields the terminals that the API has created and not deleted, by ascending user.

        `search` is a part of the name or the fleet. Raises TimeoutError if no machine has a
        current listing. With `allow_stale`, it then yields a cached one, which can lack terminals.
        """
        first_user: int | None = 0
        while first_user is not None:
            path = add_query(
                LISTING_PATH, fleet=fleet, admission=admission, search=search, first_user=first_user
            )
            page = (
                self.transport.send_request("GET", path)
                if allow_stale
                else self.transport.read_current(path)
            )
            yield from map(parse_terminal_state, page["terminals"])
            first_user = page["next_user"]

    def find_terminal(self, name: str) -> Terminal | None:
        """Raises TimeoutError if no machine knows the current owner of `name`."""
        states = self.transport.read_current(add_query(LISTING_PATH, name=name))["terminals"]
        return self.get_terminal(states[0]["user"]) if states else None

    def wait_for_answers(
        self, fleet: str | None = None, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        """Returns once each earlier request has had an answer, or raises TimeoutError."""
        deadline_s = time.monotonic() + timeout_s

        def list_unanswered_users(admission: str, first_user: int) -> tuple[set[int], int | None]:
            """Returns those of one page, and the first user of the next."""
            path = add_query(LISTING_PATH, fleet=fleet, admission=admission, first_user=first_user)
            page = self.transport.read_current(path, max(deadline_s - time.monotonic(), 0))
            states = map(parse_terminal_state, page["terminals"])
            return {state.user for state in states if state.awaits_answer}, page["next_user"]

        for admission in "requesting", "changing":
            first_user: int | None = 0
            while first_user is not None:
                users, first_user = list_unanswered_users(admission, first_user)
                # Refused terminals keep repeating their requests, so `users` must only shrink.
                while users:
                    if time.monotonic() > deadline_s:
                        raise TimeoutError(
                            f"user {min(users)} has no answer after timeout_s = {timeout_s}"
                        )
                    time.sleep(POLL_INTERVAL_S)
                    listed, next_user = list_unanswered_users(admission, min(users))
                    users = {
                        user
                        for user in users
                        if user in listed or (next_user is not None and user >= next_user)
                    }

    def stream_events(
        self, fleet: str | None = None, *, links: bool = False, timeout_s: float | None = None
    ) -> Generator[TerminalState, None, None]:
        """Yields the state of each terminal of `fleet`, then the newest state of each that changes.

        A changed link counts only with `links`. Raises what `Terminal.stream_grants` raises.
        """
        path = add_query("/v1/events", fleet=fleet, links=json.dumps(links))
        with closing(self.transport.stream_events(path, timeout_s)) as events:
            yield from map(parse_terminal_state, events)

    def get_fleet_usage(
        self, fleet: str, first_day: date | None = None, last_day: date | None = None
    ) -> FleetUsage:
        """As `Terminal.get_usage`."""
        path = make_usage_path(get_fleet_path(fleet), first_day, last_day)
        return parse_fleet_usage(self.transport.send_request("GET", path))

    def create_fleet_token(self, fleet: str, lifetime_s: int | None = None) -> str:
        """Returns a token that reads only `fleet`, by default for 30 days."""
        body = {} if lifetime_s is None else {"lifetime_s": lifetime_s}
        path = f"{get_fleet_path(fleet)}/tokens"
        return str(self.transport.send_request("POST", path, body)["token"])

    def export_usage(
        self,
        first_day: date | None = None,
        last_day: date | None = None,
        *,
        user: int | None = None,
        fleet: str | None = None,
        table: Literal["days", "outages", "terminals"] = "days",
    ) -> str:
        """Returns the service records of either `user` or `fleet` as CSV."""
        if (user is None) == (fleet is None):
            raise ValueError(f"user = {user}, fleet = {fleet!r}: expected exactly one of them")
        path = f"/v1/terminals/{user}" if fleet is None else get_fleet_path(fleet)
        return self.transport.read_text(
            make_usage_path(path, first_day, last_day, format="csv", table=table)
        )

    def get_terminal(self, user: int) -> Terminal:
        return Terminal(self.transport, user)

    def enrol_outside_host(self, address: str, path: str | Path, host: int | None = None) -> int:
        """Writes the enrolment of a program at `address`, IPV4:PORT, to the private file `path`.

        Returns the `outside_host` of its terminals. With `host`, replaces that one's enrolment.
        """
        method, suffix = ("POST", "") if host is None else ("PUT", f"/{host}")
        with open(path, "a", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            os.chmod(path, 0o600)
            enrolment = self.transport.send_request(
                method, f"/v1/outside-hosts{suffix}", {"address": address}
            )
            file.truncate(0)
            json.dump(enrolment, file)
        return int(enrolment["host"])

    def stream_schedules(
        self, access_node: int, timeout_s: float | None = None
    ) -> Generator[Json, None, None]:
        """Yields the `Schedule` of openapi.yaml for every epoch."""
        return self.transport.stream_events(f"/v1/access-nodes/{access_node}/schedule", timeout_s)

    def get_status(self) -> Status:
        return parse_status(self.transport.send_request("GET", "/v1/status"))

    def inject_fault(
        self,
        action: FaultAction,
        target: str | list[str],
        duration_s: float | None,
        **keys: str | float | list[str],
    ) -> list[str]:
        """Starts a fault, permanent if `duration_s` is None, and returns the names of its targets.

        `keys` are further keys of a scenario's fault, such as `disk="empty"`.
        """
        body = {"action": action, "target": target, "duration_s": duration_s, **keys}
        return list(self.transport.send_request("POST", "/v1/faults", body)["nodes"])
