# A split minimum swapped one link an epoch early

**Found by** independent model testers, whose scenario of 400 Mbit/s minimums on two links still failed 8 of 11 simulated seeds after
the [fix for partial copies](partial-copy-blocks-whole-floor.md): `displaced_minimum` without a fault.

**Cause.** A terminal decides an eviction by what works in the next epoch. At the exact start of an epoch, the new link began in the
current one. One part was then replaced an epoch before the other, and the two did not add up. The missing invariant is that an
eviction takes effect in the epoch for which it was decided. Reviews at that exact instant are usual only in virtual time.

**Fix.** A link that evicts units starts in the next epoch at the earliest. None of the 11 seeds fails.

**Test.** `full_beams/split_minimum_changes_both_links`. `full_beams/split_minimum_gets_a_whole_floor` covers the earlier fix.
