# The API confirmed a change before a region had its copy

**Found by** an independent model tester. Copies lagged by seconds after large batches, and a lost directory lost those changes.

**Missing invariant.** While the regions work, a confirmed change exists on more than one machine.

**Fix.** After a host has saved a change, the API waits for the commit of its revision. The wait is a second query, so it holds no throttled change back.
The host asks for the commit in every exchange, where it used to learn of it from a repeat after 0.4 s.

If the copy's region commits nothing, [another region takes the copy](change-lost-without-its-copy-region.md).

**Tests.** `OlderDiskTest.ABatchSurvivesTheLossOfTheDiskOnceItsWaitEnds` and `OnlyTheFirstChangeWaitsForARegionWithoutAQuorum`.

One run each, on two overloaded cores. The launcher was killed directly after the batches, and the hosts' directories removed.

| | Before | After |
|---|---|---|
| Survivors of 20,000 confirmed terminals | 17,026 | 20,000 |
| Time to create them | 2.2 s | 3.3 s |
| Median duration of one change | 6 ms | 102 ms |

The wait first [limited the rate of single changes](copy-wait-limits-single-changes.md).
