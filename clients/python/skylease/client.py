"""The client and its terminals."""

import json
import time
from collections.abc import Callable, Generator
from contextlib import closing
from pathlib import Path
from typing import Literal

from .models import Json, Status, TerminalState, parse_status, parse_terminal_state
from .transport import Transport

DEFAULT_TIMEOUT_S = 10.0
POLL_INTERVAL_S = 0.2
FaultAction = Literal[
    "kill", "pause", "cut", "hold", "clock_step", "slow_disk", "full_disk", "rerequest", "drain"
]


class Terminal:
    """A handle to one user's terminal. Only a terminal from `create_terminal` can be changed."""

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
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> TerminalState:
        """Requests admission and returns the state after the network's answer.

        `min_rate_bps` 0 requests best effort. The first call fixes the terminal's terms. After a
        refusal or a TimeoutError, the terminal repeats its request until `release_admission`.
        """
        terms = {
            "min_rate_bps": min_rate_bps,
            "max_links": max_links,
            "protection": protection,
            "require_protection": require_protection,
        }
        self._send_request("PUT", "/admission", terms)
        return self.wait_until(lambda state: state.admission != "requesting", timeout_s)

    def release_admission(self) -> TerminalState:
        return self._send_request("DELETE", "/admission")

    def set_demand(self, demand_bps: int) -> TerminalState:
        return self._send_request("PUT", "/demand", {"demand_bps": demand_bps})

    def set_position(self, lat_deg: float, lon_deg: float) -> TerminalState:
        """Moves the terminal at the start of the next epoch."""
        return self._send_request("PUT", "/position", {"lat_deg": lat_deg, "lon_deg": lon_deg})

    def stream_grants(self, timeout_s: float | None = None) -> Generator[TerminalState, None, None]:
        """Yields the current state, then the state after each change.

        Raises TimeoutError `timeout_s` after the start, and ApiError when the cluster stops.
        """
        with closing(self._transport.stream_events(f"{self._path}/grants", timeout_s)) as events:
            yield from map(parse_terminal_state, events)

    def wait_until(
        self, predicate: Callable[[TerminalState], bool], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> TerminalState:
        """Returns the first state that satisfies `predicate`, or raises TimeoutError.

        While no stream is free, it polls, and can then miss a state that lasts only briefly.
        """
        deadline_s = time.monotonic() + timeout_s
        while (remaining_s := deadline_s - time.monotonic()) > 0:
            events = self._transport.stream_events_if_free(f"{self._path}/grants", remaining_s)
            with closing(events):
                for state in filter(predicate, map(parse_terminal_state, events)):
                    return state
            if predicate(state := self.get_state()):
                return state
            time.sleep(POLL_INTERVAL_S)
        raise TimeoutError(f"{self._path}: timeout_s = {timeout_s} has passed")

    def _send_request(self, method: str, suffix: str, body: Json | None = None) -> TerminalState:
        return parse_terminal_state(self._transport.send_request(method, self._path + suffix, body))


class Client:
    """One cluster's API. `transport` reaches the routes that have no method here."""

    def __init__(self, url: str, token: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self.transport = Transport(url, token, timeout_s)

    @classmethod
    def from_directory(cls, directory: str | Path) -> "Client":
        """Reads the URL and token from the output or state directory of a running cluster."""
        endpoint = json.loads(Path(directory, "api.json").read_bytes())
        return cls(endpoint["url"], Path(endpoint["token_file"]).read_text().strip())

    def create_terminal(
        self, lat_deg: float, lon_deg: float, population: str | None = None
    ) -> Terminal:
        """Takes the next identifier of `population`, by default the first external one."""
        body = {"lat_deg": lat_deg, "lon_deg": lon_deg, "population": population}
        return self.get_terminal(self.transport.send_request("POST", "/v1/terminals", body)["user"])

    def get_terminal(self, user: int) -> Terminal:
        return Terminal(self.transport, user)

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
