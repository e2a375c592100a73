"""Client for the HTTP API of a Skylease cluster."""

from .batches import BatchError, NewTerminal, TerminalUpdate, Terms
from .bookings import AreaCapacity, Booking, BookingRefused, Itinerary, Quote, Verdict, Waypoint
from .client import Client, Terminal
from .models import Bottleneck, GatewayLoad, Link, RegionStatus, Status, TerminalState, UnitRange
from .transport import ApiError
from .usage import FleetUsage, Outage, TerminalUsage, UsageTotals

__all__ = [
    "ApiError", "BatchError", "Bottleneck", "Client", "GatewayLoad", "Link", "NewTerminal",
    "RegionStatus", "Status", "Terminal", "TerminalState", "TerminalUpdate", "Terms", "UnitRange",
    "FleetUsage", "Outage", "TerminalUsage", "UsageTotals",
    "AreaCapacity", "Booking", "BookingRefused", "Itinerary", "Quote", "Verdict", "Waypoint",
]
