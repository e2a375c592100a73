"""Service records. Properties that a newer server adds are ignored."""

import datetime
from dataclasses import dataclass, fields
from urllib.parse import quote

from .models import Json
from .transport import add_query


@dataclass(frozen=True)
class UsageTotals:
    """The times add up to that in which a minimum was owed. `availability` omits `unknown_s`."""

    availability: float | None
    served_s: float
    outage_s: float
    unknown_s: float
    outage_s_by_cause: dict[str, float]
    downlink_bytes: int
    uplink_bytes: int


@dataclass(frozen=True)
class Outage:
    """`start` is in RFC 3339, and `start_s` on the scale of `TerminalState.time_s`."""

    start: str
    start_s: float
    duration_s: float
    cause: str


@dataclass(frozen=True)
class TerminalUsage:
    """With `is_stale`, no machine that answered is sure to have all records."""

    user: int
    name: str | None
    fleet: str | None
    totals: UsageTotals
    days: dict[datetime.date, UsageTotals]
    outages: tuple[Outage, ...]
    is_stale: bool = False


@dataclass(frozen=True)
class FleetUsage:
    """`terminals` is by user. Each counts only for the time in which it was in the fleet."""

    fleet: str
    totals: UsageTotals
    days: dict[datetime.date, UsageTotals]
    terminals: dict[int, UsageTotals]
    is_stale: bool = False


def get_fleet_path(fleet: str) -> str:
    return f"/v1/fleets/{quote(fleet, safe='')}"


def make_usage_path(
    path: str, first_day: datetime.date | None, last_day: datetime.date | None, **options: str
) -> str:
    days = {"from": first_day, "to": last_day}
    dates = {name: f"{day:%Y-%m-%d}" for name, day in days.items() if day}
    return add_query(f"{path}/usage", **dates, **options)


def _parse_totals(source: Json) -> UsageTotals:
    return UsageTotals(*(source[field.name] for field in fields(UsageTotals)))


def _parse_days(source: Json) -> dict[datetime.date, UsageTotals]:
    return {datetime.date.fromisoformat(day["date"]): _parse_totals(day) for day in source["days"]}


def parse_terminal_usage(source: Json) -> TerminalUsage:
    outages = tuple(
        Outage(*(item[field.name] for field in fields(Outage))) for item in source["outages"]
    )
    return TerminalUsage(
        source["user"], source["name"], source["fleet"], _parse_totals(source), _parse_days(source),
        outages, source.get("is_stale", False),
    )


def parse_fleet_usage(source: Json) -> FleetUsage:
    terminals = {item["user"]: _parse_totals(item) for item in source["terminals"]}
    return FleetUsage(
        source["fleet"], _parse_totals(source), _parse_days(source), terminals,
        source.get("is_stale", False),
    )
