# Some users of a storm change links late

**Found by** an independent model tester, in `zanthe-faults` on real processes: 197 to 511 users still held a link when its satellite set,
and about 3,200 were later than two epochs after failures.

**Trace.** Full-size simulations at c713709, with a checker that printed each late user's links:

| Scenario | Hold a link at its setting | Of those, lose an epoch with demand in the next 2 s | Late after failures |
|---|---|---|---|
| `zanthe` | 5 | 0 | 0 |
| `setting-storm`, seed 7301 | 2 | 0 | 0 |
| `zanthe-faults`, seed 7301 | 181 | 6, none more than two | 2,765 |

No setting cost a user more than two epochs, not even one of 202,191 users. Real processes were not traced.

Of the 2,765, 2,557 follow the two cuts of a satellite, and 208 two kills. All but ten lose three or four epochs. In the sampled cuts, terminals
end the link 304 or 360 ms after the fault, although they hold standbys, so detection alone exceeds two epochs.

**Not fixed.** [Withholding the beacon](../mass-recovery.md#detecting-cuts-earlier) left no late user after simulated cuts of busy nodes, but is not merged.

**Test.** `test_storms_leave_no_late_users`, expected to fail.
