# The search ends a run during a slow sync

**Found by** seed 9400638 of the class `several`: `leaderless_after_healing`.

**Cause.** The generator, not the service. All five disks were slow for 1.15 s, with syncs of 8.96 s. A sync that begins during the fault takes its whole time, so no replica
could store a vote before 13.6 s. The generator ended the run 6 s after the last fault's nominal end, at 14 s.

**Fix.** The run now lasts until 6 s after the last sync can have ended. The seed passes. Counting such a run as not healed was rejected, because it would check less.
