# A booking's replacement refused another terminal's minimum

**Found by** an independent model tester. While eight bookings of a nearly full port were replaced, 12 of 24 increases that fitted got a final `no_capacity`.

**Cause.** Holds were refused for the load of both versions. Only quotes and bookings were tested again.

**Fix.** A refused hold stays undecided until no replacement is uncommitted, and no booking is decided meanwhile. Most replacements also [count only once](booking-replacements-time-out.md).

**Cost.** Such a refusal, and the quotes and bookings behind it, wait for one commit.

**Test.** `HoldAuthorityTest.HoldIsNotRefusedForBothVersionsOfABooking`.
