# Downtime after a sale counted for the seller

**Found by** an independent model tester. The buyer had no outage, and a released terminal accrued unknown time.

**Cause.** A gap had the fleet and the minimum of the record before it.

**Fix.** The registry records each change of what is owed; see [owed-service.md](../owed-service.md).

**Test.** `test_downtime_records.py`, `UsageTest.DowntimeCountsForEachFleetUntilTheRelease`, `UsageOfFleetsTest`.
