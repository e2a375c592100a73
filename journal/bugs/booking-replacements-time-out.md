# Concurrent replacements of bookings timed out in a full port

**Found by** an independent model tester, after the fix of [expired-replacement-frees-a-booking.md](expired-replacement-frees-a-booking.md). Of 300 bookings that were shortened at once, 74 to 80 got status 503.

**Cause.** The forecast charged the sum of both versions until the commit, although only one can hold. Replacements that then did not fit were tested again one per commit.

**Fix.** If the versions overlap in time on one route, and the terms of one cover the other's, the forecast charges one load that covers both. Deferred requests are tested again together.

**Cost.** Other replacements, such as one with a new route through the same port, still count twice. A port with room for k more bookings takes at most k + 1 of those per commit.

**Tests.** `LateChangeTest.PostponementsInAFullPortTakeNoLongerThanInAnEmptyOne`, and `ExpiredPostponementLeavesOnlyTheOldBookingCharged` for the earlier bug.
