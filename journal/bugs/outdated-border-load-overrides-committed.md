# A new leader preferred its outdated border loads to committed ones

- **Found by** an independent model tester. A region's followers were cut off from the neighbour's controllers while the neighbour filled the shared beams. After one leader crash, an area that was full at 93 minimums had 169 or 170.
- **Cause.** A committed row had no version, so any published load outranked it, however old.
- **Invariant and fix.** A replica uses the newest border load that it knows. A committed row has the term and revision of its publication, and replaces an older published load. A publication that arrives after the commit always counts, because a restored region can continue with a lower term.
- **Cost.** `ForeignLoadBatch` has a new field, which older programs skip. Snapshots also keep rows whose load has returned to 0.
- **Test.** `BorderLoadTest.NewLeaderPrefersCommittedLoadsToOlderPublishedOnes`, which admits 83 instead of 0 without the fix.
