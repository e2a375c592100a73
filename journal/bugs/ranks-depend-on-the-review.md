# Ranks depended on when, and by which leader, a move was reviewed

- **Found by** independent model testers. A restart lowered the ranks of the first arrivals. A leader that returned ranked early arrivals below later ones. A leader crash left transferred users above all residents.
- **Cause.** Whether a move had been reviewed was only in the leader's memory, where a load that was not registered yet counted as a move. A lowered rank was the epoch of the review.
- **Invariant.** Each move is reviewed once, by any leader, and a rank falls only to the epoch of that move.
- **Fix.** A report that asks for a token states the epoch of the last move. A review commits its tile as `admission_tile`, also if the user fits. A report from another tile with a later move starts a review. The exemption of all transfers in the first 10 s of a new region is gone, because a split sets `admission_tile` itself.
- **Cost.** One more commit for a minimum's move to a tile in which it fits. The report's flags have 29 more bits, which older controllers reject.
- **Limit.** A leader that learns of several moves at once reviews them in the order of their reports. A later arrival can then keep its committed rank, until its terminal lowers it on a contended beam.
- **Test.** `ArrivalRankTest` and `ArrivalRank.DelayedSplitKeepsTheRanksOfMovedUsers`. `RankReviewerTest` told the leader's ranks from the terminal's by their inexact epochs. It now requires exact epochs of both, and tells them apart by the reason.
- **Attempt to show the limit.** Two groups of 70 moved 2 s apart while the region had no leader. The new leader ranked them correctly, so that case is no test. Holding reviews until `LoadRecovery::has_own_loads` is an untested candidate fix.
