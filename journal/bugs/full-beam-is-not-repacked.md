# One failure suspends minimums of a full area although all fit

- **Status:** mitigated. Suspensions are 87% rarer and end within 1.2 s, but remain.
- **Found by** an independent model tester: with `fade_margin_db = 0`, one satellite kill left up to 28 of about 1,110 minimums unserved.
- **It is not the forecast's sampling,** at least in the one case that was traced. Simulated kills 15 s apart suspended up to 73. In that case the suspended user that was examined saw two beams, both full. Of those beams' 588 users, 104 also saw two beams with 4,700 units of protection copies, room for about 140 minimums.
- **Cause.** A minimum that holds a floor does not move to make room for one that has no other beam. `check` passes, because no unit is spare on the suspended users' beams.
- **Change.** When a minimum finds no lasting beam with room, the planner records its beams as full. At most every 0.5 s, it moves each minimum on them that has room on another
  access node. A handover is planned over 2 s ahead, so that also prevents the shortages at beam edges.

Suspended user-epochs in the test's scenario, summed over the seeds 1 to 8:

| Variant | Epochs |
|---|---|
| Before | 5,988 |
| Triggered by unserved minimums, moving as many units as they lack (seeds 1 to 4, which had 3,344 before) | 2,422 |
| Also triggered by handovers without room, and always to another access node: a terminal changes no contended beam within one node (seeds 1 to 4) | 1,442 |
| Moving 1,000 units more than are lacking | 1,944 |
| Moving every minimum that can; the same every 0.2 s | 867; 847 |
| The same, but a claim that was adopted within 0.8 s stays, as in all other plans (kept) | 1,308 |

Counting the lacking units failed because terminals claim for themselves before the planner has seen them. Over 16 seeds, the suspended epochs fell from 15,102 to 1,934, and the longest
outage from 4.4 s, the satellite's downtime, to 1.2 s. Link changes rose from 4.23 to 4.28 per user-minute.

- **Vehicles stay.** Moving them too caused one `overcommit` in each of three runs of the convoy cases: a vehicle lost its floor to another arrival. That race was not traced.
- **What remains.** The planner reacts only after the failure, which takes 0.3 to 1.2 s. To suspend nobody, it would have to keep room for each node's failure on the very beams that its
  users can reach, which needs a count of reservations per pair of node and beam. That was not tried.
- **Tests.** `test_full_beams.py`; `test_one_failure_suspends_nobody_in_a_full_area` in `known_issues/test_forecast_limits.py` is still expected to fail.
