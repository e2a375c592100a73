# Ships that overstay outrank a ship that is admitted within its booking

**Open.** Found by an independent model tester, as a failure of the new counter `uncaused_suspension`. Four groups of six ships booked consecutive calls at one port, were admitted there, and stayed. Seven were suspended without a fault, most of them in the last group, whose bookings still ran.

**Cause,** by reading. A terminal ranks by its booking or its admission, whichever is later. A ship whose booking ended before that admission is thus ahead. A first admission within a booking needs the booking's rank, as an increase has.

**The checker** counts these suspensions, rightly for the booked ships. It also counts those of the overstayers, whose tested time has ended, because it does not know a booking's end as a cause. That cause must not cover the booked ships, so it was not added alone.

**Test.** `known_issues/test_overstaying_ships.py`.
