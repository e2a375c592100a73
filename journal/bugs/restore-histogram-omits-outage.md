# The restore histogram omitted an outage that included uncovered time

**Found by** an independent model tester. A minimum was unserved for 6 s, of which 0.5 s were outside coverage, and no restore was counted.

**Cause.** The meter treated lost coverage like a release, and the return like a first grant. A change of terms also restarted an
interruption. The missing invariant is that only service or a release ends an interruption.

**Fix.** The phase `uncovered` stops the interruption's clock, and the status keeps the epochs lost so far.

**Cost.** The wait for a grant after a tunnel now counts as a restore.

**Tests.** `ServiceMeterTest`, `test_restore_histogram_counts_outage_after_uncovered_time`.
