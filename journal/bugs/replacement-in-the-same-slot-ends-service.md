# Replacing satellites in their own slots ended all service for 12 s

**Found by** an independent model tester. One `apply` added 48 satellites 26 km ahead of those that it retired. No minimum was served for 12.4 to 12.8 s.

**Cause.** A retirement waited 5 s for the additions, and tiles avoid both of two close satellites for every 6.4 s interval that they share.

**Missing invariant.** An overlap must not cost more service than it protects.

**Fix.** If a new and a retiring satellite stay within 5 degrees as seen from below, the first starts and the second ends at the next interval boundary. A postponed update moves by whole intervals.

**Cost.** Such a replacement is up to 6.3 s later than its epoch, and its users cannot hold both links at once. In the tester's case, samples every 0.3 s found no time without service.

**Test.** `NetworkUpdateTest.SatelliteTakesTheSlotOfAnotherBetweenTwoAvoidanceIntervals`.
