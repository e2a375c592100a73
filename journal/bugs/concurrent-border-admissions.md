# Leaders on both sides of a border admitted the same capacity

- **Found by** an independent model tester: simultaneous bursts admitted 170 minimums where one region admits 85.
- **Cause.** Loads were published every 0.4 s, and a leader decides a whole burst in less.
- **Invariant.** Of two admissions that can share a beam, the later one is evaluated with the load of the earlier one.
- **Fix.** `BorderLockTable` has one lock per pair of regions. A grant passes through the forecast's queue behind the holder's requests, and carries every load that has changed since the last complete grant. Giving up a lock invalidates the grants in transit, and a new leader starts without locks, so nothing is stored.
- **Cost.** In 16 s of simulated `zanthe` without faults, nobody is refused, but answers rose from 198 to 478 ms at the median, from 724 to 1,420 ms at p99, and from 1,231 to 1,931 ms at most. `convoy` admits 1,499 instead of 1,512. Real processes and `zanthe-10x` were not measured. `BorderLoads` has new fields; an older program skips them and counts as silent.
- **Failed attempt.** Requesting all locks with the age of the region's oldest queue did not help: 481 ms at the median.
- **Cuts** have [their own entry](partitioned-leaders-admit-twice.md).
- **Tests.** `test_concurrent_border_admissions.py` now admits 85. Without the lock, `BorderLoadTest.ConcurrentRequestsShareTheCapacityDespiteLossAndReordering` admits 136 where 87 fit, and `ExclusionResumesAfterACut` 170 where 85 fit.
