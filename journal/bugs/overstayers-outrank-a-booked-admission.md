# Ships that overstayed outranked a ship that was admitted within its booking

**Found by** an independent model tester, as a failure of the new counter `uncaused_suspension`. Four groups of six ships booked consecutive calls at one port, were admitted there, and stayed. Seven were suspended without a fault, most of them in the last group, whose bookings still ran.

**Cause.** A terminal ranked by its booking or its admission, whichever was later. A ship whose booking had ended before that admission was thus ahead.

**Fix.** A first admission within a booking gets the booking's epoch, as an increase does. Leaving the booking counts as an entry, also if that precedes the acknowledgement.

**What remains.** A ship that books first, and is then admitted outside its booking, ranks by that admission, as documented. A claim cannot state an earlier epoch than its token.

**The checker** counts these suspensions, rightly for the booked ships. A booking's end is [a cause](wide-causes-of-a-suspension.md) only for the overstayers.

**Tests.** `test_overstaying_ships.py`, `BookingTest.FirstAdmissionWithinABookingHasItsRankUntilItEnds` and `AdmissionThatRacesWithTheEnd*`.
