# Minimums waited behind the recoveries of idle users

**Found by** a reduced `correlated-failures` on real processes: 150,000 users on three shared cores. After a kill, one minimum got units
on its healthy standby only after 2.1 s. Others lost a copy that carried them before they had retained it.

**Cause.** From the code: a host reviewed all terminals in one queue, and the failure of many satellites fills it with idle users.
The missing invariant is that a minimum's delay does not grow with the number of other users.

**Fix.** Minimums have their own queue, and the two take turns.

**Not fixed.** The recoveries of idle users still saturate the machine. In that run, nodes that were short of CPU time skipped epochs,
which started further recoveries: about 7 claims per user for four faults. The profile is flat.

**Test.** `BacklogTest.MinimumIsNotReviewedBehindIdleUsers`.

**At full size** the fix changes nothing measurable. `correlated-failures`, seeds 7301 to 7303, run alternately on an idle 32-core machine;
all six runs are invalid by lag, and each commit's own checker judged it:

| Measure | 918e892 | c713709 |
|---|---|---|
| `slow_restore` | 10,010; 10,310; 20,883 | 8,263; 19,148; 6,648 |
| `unadopted_claim` | 205; 37; 172 | 99; 3,328; 439 |
| `displaced_minimum` | 4; 2; 24 | 9; 0; 5 |
| Generator lag, p99.9 | 28 to 36 ms | 28 to 72 ms |
| CPU time of a run | 1,486 to 1,509 s | 1,514 to 1,538 s |

In each run, the first `slow_restore` is an idle user's, after the pause of all satellites.
