# A booking's expired replacement freed its capacity

**Found by** an independent model tester. Replacements of 59 bookings reached the registry after their deadline and got status 503. The full port then accepted 24 to 39 further bookings.

**Cause.** The forecast replaced a booking before the commit, and the repair after the outcome compared only identifiers.

**Fix.** Both versions count until the outcome, after which the row decides. An earlier test of the deadline would not suffice, because it can pass in the proposal queue after others have taken the capacity.
A booking or quote that does not fit beside an uncommitted replacement is tested again once none is left, and no other replacement starts meanwhile.

**Cost.** At first, replacements in a full port [timed out](booking-replacements-time-out.md) and [refused minimums](booking-replacement-refuses-a-minimum.md).

**Test.** `LateChangeTest.ExpiredReplacementLeavesOnlyTheOldBookingCharged`.
