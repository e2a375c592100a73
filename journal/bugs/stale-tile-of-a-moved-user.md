# Moved users kept a stale tile

- **Found by** independent model testers: full areas admitted users, returning users stayed in the wrong region, and a change of terms lowered ranks.
- **Cause.** A request moved a user only in the planner, a returning transfer did not move it there, and the ledger kept the tile of the admission. Each change of terms started a rank review.
- **Invariant and fix.** Requests and reports move a user through one function. An arrival relocates it, `LocationRecorder` commits its tile, and only a move starts a review.
- **Cost.** One ledger row per tile change, which was not measured.
- **Test.** `UserLocationTest.LedgerHasTheTileOfAMoveWithinTheRegion` covers only the ledger. Seven real-process reproductions of the other paths passed once, before `LocationRecorder` was active.
