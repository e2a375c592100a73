# The checker did not see a kill without downtime

Found by a model that reviewed the class `clocks` of the fault search. That generator keeps access nodes down for 10 ms, and reconnects the zones within 0.9 s.
Without the downtime, 41 of 60 seeds failed. With the zones apart for 3 s longer, 4 of 60 did.

**Cause.** A `kill` with `duration_s = 0` was recorded as an empty interval. The checker took the node for one that had never failed, and a restarted replica for a voter.

**Missing invariant.** Every restart is in the history.

**Fix.** The record of a kill lasts at least 1 µs. Both sets of seeds then pass.

**Test.** `fault_search.regressions.kill_without_downtime`.
