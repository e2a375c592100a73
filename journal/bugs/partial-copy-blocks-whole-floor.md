# A partial copy blocked a whole floor

**Found by** independent model testers. A minimum that was split over all of its links lost service when the leader offered a whole floor.

**Cause.** The terminal releases the parts to free a link. A released part can become a partial protection copy, which the link table
counted as service, so it evicted nothing and did not adopt the floor. The missing invariant is that only a whole copy carries a minimum.

**Fix.** `LinkTable::can_adopt` ignores partial copies. That fixed only one of the testers' two scenarios;
[the other](eviction-starts-an-epoch-early.md) had a second cause in the simulator.

**Test.** `PartialCopyTest.DoesNotKeepAWholeFloorWaiting`.
