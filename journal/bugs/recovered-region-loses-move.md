# `recover --region 0` alone could lose a move that the registry kept

**Found by** the project's own records, by reasoning, while the layout was in region 0's log.

**Not reproducible.** The layout is now in the registry, so a region's recovery cannot shorten it. `test_recovery_of_only_region_0_keeps_a_move_that_its_logs_have_lost` recovers the region from one log that precedes a move, and two empty disks.
The region and the registry end with the moved replica and three voters, and another move succeeds. No code changed.
