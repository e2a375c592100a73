# A new leader cleared `unprotected` of moved users while their second cell was down

**Found by** an independent model tester, as a regression of [the reviews after a leader change](leader-change-loses-a-review.md). 20 of 20 such users reported protection under one live cell.

**Cause.** The first report of a moving user near a cell requested a review, which counts failed access nodes. That request replaced the one that waited for a second node.

**Fix.** A marked user that is in the tile of its last review keeps waiting, as in a sweep.

**Test.** `ProtectionMark.NewLeaderKeepsTheMarkOfAMovedUserWhileItsNodeIsDown`.
