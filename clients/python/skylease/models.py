"""The objects that the API returns. Properties that a newer server adds are ignored."""

from dataclasses import dataclass, fields
from typing import Any, Literal, TypeVar

Json = dict[str, Any]
ListedAdmission = Literal["inactive", "requesting", "refused", "admitted", "suspended", "released"]
Admission = Literal[ListedAdmission, "deleted"]
AdmissionFilter = Literal[ListedAdmission, "changing"]
Model = TypeVar(
    "Model", "UnitRange", "Link", "Bottleneck", "TerminalState", "RegionStatus", "GatewayLoad",
    "Status",
)


@dataclass(frozen=True)
class UnitRange:
    """Consecutive resource units of a beam, where unit = block * 100 + slot."""

    first_unit: int
    unit_count: int


@dataclass(frozen=True)
class Link:
    """The latest grant version of one link. A standby or an expired grant has no ranges.

    `expiry_s` is when the ranges end unless they are renewed, on the scale of `time_s`.
    `delay_ms` is the one-way propagation delay to the access node.
    """

    access_node: int
    name: str
    beam: int
    cqi: int
    version: int
    region: int
    term: int
    origin: Literal["plan", "protection", "restore"]
    rate_bps: int
    ranges: tuple[UnitRange, ...]
    expiry_s: float | None = None
    delay_ms: float | None = None


@dataclass(frozen=True)
class Bottleneck:
    """What caused a refusal with `no_capacity`, and the future `time_s` at which it is full.

    `kind` is "downlink", "uplink", "cell", "feeder" or "gateway". `node` names a single cell or
    gateway.
    """

    kind: str
    node: str | None
    time_s: float


@dataclass(frozen=True)
class TerminalState:
    """`is_stale` marks a cached state that can lack confirmed changes, or an admission that the
    registry has not committed yet. With `is_host_silent`, the links and a suspension are unknown.
    `uplink_rate_bps` is what the working grants can send.
    """

    time_s: float
    user: int
    population: str
    admission: Admission
    reason: str | None
    min_rate_bps: int
    demand_bps: int
    lat_deg: float
    lon_deg: float
    links: tuple[Link, ...]
    name: str | None = None
    fleet: str | None = None
    max_rate_bps: int = 0
    priority: int = 0
    weight: int = 1
    max_links: int = 3
    protection: Literal["shared", "dedicated"] = "shared"
    require_protection: bool = False
    change_pending: bool = False
    change_refusal: str | None = None
    is_stale: bool = False
    is_host_silent: bool = False
    bottleneck: Bottleneck | None = None
    min_uplink_bps: int = 0
    max_uplink_bps: int = 0
    uplink_demand_bps: int = 0
    uplink_rate_bps: int = 0
    terminal_type: str | None = None

    @property
    def awaits_answer(self) -> bool:
        has_timed_out = self.change_refusal == "commit_timeout"
        return self.admission == "requesting" or (self.change_pending and not has_timed_out)

    @property
    def granted_rate_bps(self) -> int:
        """The rate of all grants except protection copies, which carry duplicate data."""
        return sum(link.rate_bps for link in self.links if link.origin != "protection")


@dataclass(frozen=True)
class RegionStatus:
    region: int
    leader: str | None
    term: int | None
    user_count: int | None


@dataclass(frozen=True)
class GatewayLoad:
    """Of a gateway that has a capacity. `floor_bps` is the part for minimums and first units."""

    name: str
    capacity_bps: int
    leased_bps: int
    floor_bps: int
    is_full: bool


@dataclass(frozen=True)
class Status:
    time_s: float
    admitted_users: int
    unknown_users: int
    refused_users: int
    min_rate_users: int
    min_rate_users_served: int
    min_rate_users_unknown: int
    serving: bool
    down_nodes: tuple[str, ...]
    regions: tuple[RegionStatus, ...]
    gateway_loads: tuple[GatewayLoad, ...]


def _parse_model(model: type[Model], source: Json, **parsed_fields: object) -> Model:
    names = {field.name for field in fields(model)}
    values: Json = {name: value for name, value in source.items() if name in names}
    values.update(parsed_fields)
    return model(**values)


def _parse_link(source: Json) -> Link:
    ranges = tuple(_parse_model(UnitRange, item) for item in source["ranges"])
    return _parse_model(Link, source, ranges=ranges)


def parse_terminal_state(source: Json) -> TerminalState:
    links = tuple(map(_parse_link, source["links"]))
    bottleneck = source.get("bottleneck") and _parse_model(Bottleneck, source["bottleneck"])
    return _parse_model(TerminalState, source, links=links, bottleneck=bottleneck)


def parse_status(source: Json) -> Status:
    regions = tuple(_parse_model(RegionStatus, item) for item in source["regions"])
    loads = tuple(_parse_model(GatewayLoad, item) for item in source["gateway_loads"])
    return _parse_model(
        Status, source, down_nodes=tuple(source["down_nodes"]), regions=regions, gateway_loads=loads
    )
