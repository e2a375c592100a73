# Retention deleted the downtime of days that it still kept

**Found by** an independent model tester. Ten days of `platform_down` were gone on day 402.

**Cause.** The record before the downtime had expired, and with it the evidence of the minimum. An expired tenure also lost the host's assignment.

**Fix.** An expired record stays while it is the last of its kind and subject, and has an effect on later days. A cursor keeps the deletion from reading those records in every call.

**Test.** `test_downtime_is_kept_for_400_days`, `UsageTest.ExpiryKeepsTheDowntimeAndTheAssignmentOfRetainedDays`, `UsageTest.ExpiryLeavesNothingOfAReleasedTerminal`.

**Cost.** A record that ends in a later day than it began is deleted up to a day late.
