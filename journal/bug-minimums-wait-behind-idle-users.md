# Minimums waited behind the recoveries of idle users

**Found by** a reduced `correlated-failures` on real processes: 150,000 users on three shared cores. After a kill, one minimum got units
on its healthy standby only after 2.1 s. Others lost a copy that carried them before they had retained it.

**Cause.** From the code: a host reviewed all terminals in one queue, and the failure of many satellites fills it with idle users.
The missing invariant is that a minimum's delay does not grow with the number of other users.

**Fix.** Minimums have their own queue, and the two take turns.

**Not fixed.** The recoveries of idle users still saturate the machine. In that run, nodes that were short of CPU time skipped epochs,
which started further recoveries: about 7 claims per user for four faults. The profile is flat.

**Test.** `BacklogTest.MinimumIsNotReviewedBehindIdleUsers`.
