# After a rolling upgrade, deleted customers were owed a minimum for good

**Found by** an independent model tester. Three customers were deleted while the first machine was down for its upgrade. Their unknown time grew without end, and a later stop counted as their outage.

**Cause.** The first upgraded replica replayed the admissions and wrote their `CHANGE`. It got the deletions in the snapshot of an earlier program, which writes none. The earlier host recorded the end of each minimum, but without a generation, so the reader took that end for one before the admission.

**Fix.** An end without a generation ends the minimum.

**Test.** `EndWithoutAGenerationEndsACommittedMinimum`.

**What remains.** If no host recorded the end, because the customer's only host was down too, the minimum still counts as owed. A change of fleet in such a snapshot takes effect only with the next record of an upgraded host. A replica would have to write a `CHANGE` for each row that a snapshot alters.
