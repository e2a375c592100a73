"""Quotes and bookings."""

from collections.abc import Iterator
from dataclasses import dataclass
from http import HTTPStatus
from typing import Literal, TypedDict

from .batches import Terms
from .models import Bottleneck, Json
from .transport import ApiError, Transport, add_query


class Waypoint(TypedDict, total=False):
    """Has a position, and either `time` in RFC 3339 or `time_s` on the cluster's clock."""

    lat_deg: float
    lon_deg: float
    time: str
    time_s: float


class Itinerary(TypedDict, total=False):
    """Has either `waypoints`, or a position with a start and an end.

    The terminal can be up to `radius_km` off, and up to `delay_s` early or late.
    """

    waypoints: list[Waypoint]
    lat_deg: float
    lon_deg: float
    start: str
    start_s: float
    end: str
    end_s: float
    radius_km: float
    delay_s: float


@dataclass(frozen=True)
class Verdict:
    """The position that refuses, or else the one with the least room. `time_s` is of a refusal."""

    reason: str | None
    bottleneck: Bottleneck | None
    lat_deg: float
    lon_deg: float
    time_s: float | None


@dataclass(frozen=True)
class Quote:
    """`max_count` such terminals fit, or one with `highest_rate_bps`. Both are estimates."""

    fits: bool
    max_count: int
    highest_rate_bps: int
    verdict: Verdict


@dataclass(frozen=True)
class AreaCapacity:
    lat_deg: float
    lon_deg: float
    spare_rate_bps: int
    used_share: float


@dataclass(frozen=True)
class Booking:
    id: str
    user: int
    state: Literal["scheduled", "active", "ended"]
    reason: str | None
    rank_time_s: float
    terms: Terms
    itinerary: Itinerary


class BookingRefused(ApiError):
    """A booking, or its change, does not fit at the position and time of `verdict`."""

    def __init__(self, error: ApiError, verdict: Verdict) -> None:
        super().__init__(error.status, error.message)
        self.verdict = verdict


def _parse_verdict(source: Json) -> Verdict:
    limit = source["bottleneck"]
    bottleneck = limit and Bottleneck(limit["kind"], limit["node"], limit["time_s"])
    position = source["lat_deg"], source["lon_deg"]
    return Verdict(source["reason"], bottleneck, *position, source["time_s"])


def _parse_booking(source: Json) -> Booking:
    return Booking(**{name: source[name] for name in Booking.__annotations__})


class BookingClient:
    """The methods of `Client` for quotes and bookings.

    The `keys` of a quote are `terminal_type` and `shadowing_db`, by default the highest.
    """

    transport: Transport

    def quote_position(
        self, terms: Terms, lat_deg: float, lon_deg: float, **keys: str | float
    ) -> Quote:
        """Tells whether an open-ended admission would fit, and reserves nothing."""
        return self._request_quote({"terms": terms, "lat_deg": lat_deg, "lon_deg": lon_deg, **keys})

    def quote_itinerary(self, terms: Terms, itinerary: Itinerary, **keys: str | float) -> Quote:
        """Tells whether a booking would fit, and reserves nothing."""
        return self._request_quote({"terms": terms, "itinerary": itinerary, **keys})

    def list_fullest_areas(self) -> list[AreaCapacity]:
        areas = self.transport.send_request("GET", "/v1/capacity")["areas"]
        return [AreaCapacity(*map(area.get, AreaCapacity.__annotations__)) for area in areas]

    def create_booking(self, user: int, terms: Terms, itinerary: Itinerary) -> Booking:
        """Raises BookingRefused. The terminal requests its admission as usual."""
        body = {"user": user, "terms": terms, "itinerary": itinerary}
        return self._send_booking("POST", "/v1/bookings", body)

    def change_booking(self, booking_id: str, terms: Terms, itinerary: Itinerary) -> Booking:
        """Raises BookingRefused, after which the previous terms and itinerary hold."""
        body = {"terms": terms, "itinerary": itinerary}
        return self._send_booking("PUT", f"/v1/bookings/{booking_id}", body)

    def cancel_booking(self, booking_id: str) -> None:
        self.transport.send_request("DELETE", f"/v1/bookings/{booking_id}")

    def get_booking(self, booking_id: str) -> Booking:
        return self._send_booking("GET", f"/v1/bookings/{booking_id}")

    def list_bookings(self, user: int | None = None, fleet: str | None = None) -> Iterator[Booking]:
        first_id = None
        while True:
            path = add_query("/v1/bookings", user=user, fleet=fleet, first_id=first_id, limit=1000)
            page = self.transport.send_request("GET", path)
            yield from map(_parse_booking, page["bookings"])
            if (first_id := page["next_id"]) is None:
                return

    def _request_quote(self, body: Json) -> Quote:
        quote = self.transport.send_request("POST", "/v1/quotes", body)
        maximums = quote["max_count"], quote["highest_rate_bps"]
        return Quote(quote["fits"], *maximums, _parse_verdict(quote))

    def _send_booking(
        self, method: str, path: str, body: Json | None = None, can_repeat: bool = True
    ) -> Booking:
        try:
            return _parse_booking(self.transport.send_request(method, path, body))
        except ApiError as error:
            if error.refusal is not None:
                raise BookingRefused(error, _parse_verdict(error.refusal)) from None
            if error.status != HTTPStatus.CONFLICT or not can_repeat:
                raise
        # A repeated key gets the refusal without its verdict. It had no effect, so use a new key.
        return self._send_booking(method, path, body, can_repeat=False)
