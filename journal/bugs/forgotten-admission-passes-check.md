# `check` passed an admission that was forgotten during a takeover

**Found in** the project's own [review](../reviews-final-changes.md). After a takeover with a gap in a user's sequence numbers, any refusal and any lower rank passed, and `excused` did not count them.

**Cause.** A release and a new request can commit while the serving instance is dead or paused. The successor recorded only the request, so the checker could not tell a release from a lost admission.

**Fix.** At a takeover, the successor records the row's `release_generation` as a release. The checker drops that row if the earlier instances have recorded a higher sequence number, and the excuse is gone.
A higher minimum needs no new record: it needs a measurement by the serving instance, which records the request.

The row has an existing kind, so the history's version stays. A history of an earlier release lacks it, and a release that none of its instances recorded now shows as `lost_admission`.

**Tests.** `SequenceGapTest` plants a refusal and a lower rank with and without the release. `MachineLossTest.SuccessorRecordsTheReleaseThatItsPredecessorMissed` fails without the record.
