# Bookings and quotes count retired satellites

An independent model tester scheduled a retirement for day 3 that left a port uncovered, and got a protected booking there for day 10. For minutes after a retirement, quotes also fitted where no satellite remained.

The forecast sees 24 hours, and stood for all later times. Its window restarted when a satellite started, but not when one retired, so its first sample lay before the retirement.

Itineraries are now also tested in a [forecast from each scheduled change](../quote-slices.md#scheduled-changes), and a retirement restarts the window.
`HoldAuthorityTest.BookingIsTestedAgainstTheNetworkOfItsTime` and `RetiredSatellitesCoverNoBookingOrQuote` show it.

Cost: one more restart of each forecast at a retirement, and the later forecasts while a change is scheduled.
