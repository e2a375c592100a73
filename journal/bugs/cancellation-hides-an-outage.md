# A customer that cancelled during an outage had availability 1.0

**Found by** an independent model tester. The whole downtime was unknown, also the part after the deletion.

**Cause.** No record stated when the minimum had ended.

**Fix.** The registry records each change of what is owed; see [owed-service.md](../owed-service.md).

**Test.** `test_downtime_before_a_deletion_is_an_outage`, `UsageTest.ReleaseEndsTheDowntimeOfAMinimumFromAnEarlierProgram`.
