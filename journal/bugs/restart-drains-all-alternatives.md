# `restart 'satellite:*'` drained all alternatives of a user

**Found by** an independent model tester. One ship was alone in its area, and the command timed out.

**Cause.** A batch kept its busy nodes apart, but took idle ones from anywhere, and those were the ship's alternatives.

**Fix.** A batch takes its busy nodes first, and no idle node that overlaps one of them.

**Test.** `RestartBatchesTest.BatchSparesTheIdleAlternativesOfABusyNode`.

**Cost.** Idle nodes near users wait for a later batch.
