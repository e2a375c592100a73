"""The elements of batches, and their transmission."""

from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from http.client import HTTPException
from typing import Literal, TypedDict

from .models import TerminalState, parse_terminal_state
from .transport import ApiError, Transport, parse_error

MAX_BATCH_SIZE = 1000
MAX_CONCURRENT_BATCHES = 4


class Terms(TypedDict, total=False):
    """The arguments of `Terminal.request_admission`. Empty terms request best effort."""

    min_rate_bps: int
    max_links: int
    protection: Literal["shared", "dedicated"]
    require_protection: bool
    priority: int
    weight: int
    max_rate_bps: int
    min_uplink_bps: int
    max_uplink_bps: int


class Settings(TypedDict, total=False):
    lat_deg: float
    lon_deg: float
    name: str | None
    fleet: str | None
    demand_bps: int
    uplink_demand_bps: int
    admission: Terms


class NewTerminal(Settings, total=False):
    """`lat_deg` and `lon_deg` are required."""

    outside_host: int
    population: str
    terminal_type: str


class TerminalUpdate(Settings, total=False):
    """`user` is required."""

    user: int
    release: bool


class BatchError(Exception):
    """Some elements failed. `results` has the state or the error of each element, in order."""

    def __init__(self, results: list[TerminalState | Exception]) -> None:
        indexes = [index for index, result in enumerate(results) if isinstance(result, Exception)]
        super().__init__(
            f"{len(indexes)} of {len(results)} elements failed, the first at index {indexes[0]}: "
            f"{results[indexes[0]]}"
        )
        self.results = results


def is_throttled(result: TerminalState | Exception) -> bool:
    return (
        isinstance(result, ApiError)
        and result.status == HTTPStatus.TOO_MANY_REQUESTS
        and not result.may_take_effect
    )


def send_batches(
    transport: Transport, action: str, elements: Iterable[Mapping[str, object]]
) -> list[TerminalState]:
    """Sends any number of elements, repeats throttled ones, and raises BatchError if any fails."""
    terminals = list(elements)

    def post_batch(batch: list[Mapping[str, object]]) -> list[TerminalState | Exception]:
        try:
            response = transport.send_request("POST", f"/v1/batch/{action}", {"terminals": batch})
        except (ApiError, HTTPException, OSError, TypeError, ValueError) as error:
            # The caller still needs the results of the other batches.
            return [error for _ in batch]
        return [
            parse_error(result) if "error" in result else parse_terminal_state(result)
            for result in response["results"]
        ]

    def send_batch(start: int) -> list[TerminalState | Exception]:
        batch = terminals[start:start + MAX_BATCH_SIZE]
        results = post_batch(batch)
        # The server has already waited before it reports a throttled element.
        while indexes := [index for index, result in enumerate(results) if is_throttled(result)]:
            for index, result in zip(indexes, post_batch([batch[index] for index in indexes])):
                results[index] = result
        return results

    with ThreadPoolExecutor(MAX_CONCURRENT_BATCHES) as executor:
        batches = executor.map(send_batch, range(0, len(terminals), MAX_BATCH_SIZE))
        results = [result for batch in batches for result in batch]
    states = [result for result in results if isinstance(result, TerminalState)]
    if len(states) < len(results):
        raise BatchError(results)
    return states
