# `capacity` skipped a peak after a small reduction

**Found by** an independent model tester. `capacity` said that 1,195 of 1,200 minimums fit where a run refused 949 changes. Without a reduction of 1 kbit/s
12 s before the peak's end, it said 270.

**Cause.** Peaks were selected by time: none within 20 s of the previous one, and then 8 evenly sampled. The missing invariant is that a peak is omitted only
in favour of one whose demand is nearly as high.

**Fix.** In any area, a peak exceeds a later one by at most the reductions between them, and an earlier one by at most the increases. The 8 peaks are selected
greedily by that bound, so all are evaluated if there are at most 8. A change that is refused for capacity counts as refused whichever peaks are selected.

**Cost.** Increases and reductions that overlap for a few seconds now take 8 more replays instead of one. With more than 8 peaks, headroom and refused first
requests remain approximate.

**Tests.** `test_small_reduction_hides_no_later_peak`.
