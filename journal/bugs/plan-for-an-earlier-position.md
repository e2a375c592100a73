# A plan for an earlier position moves a working grant (open)

Found in a random run with operator commands, by a model that read its `check` failures. A terminal moved to another beam twice within 300 ms. A grant that
served the second position then moved to the first position's beam for one epoch, which is a `displaced_minimum`. One run had 1 in 1,000 such pairs of moves.

**Cause,** read from two histories. A plan or claim for the first position takes effect after the second move.

**Test.** `test_grant_stays_on_the_beam_of_the_latest_position`, an expected failure. No fix was attempted.

**Later attempts to reproduce it** failed: 6,000 pairs of moves on real processes, and nine simulated runs of 100 customers with
intervals from 0 to 1.2 s, had no violation. No change is known to have fixed it, so the test keeps its marker.
