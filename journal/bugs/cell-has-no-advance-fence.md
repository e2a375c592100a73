# An empty cell granted no claim without controllers

**Found by** an independent model tester. While no controller ran, a vehicle reached an empty ground cell, and its minimum was suspended.

**Cause.** Leaders sent advance fences to satellites only, and a claim needs a term. The missing invariant is that every access node
that a user can reach within a token's lifetime has the term.

**Fix.** `AdvanceFencer` visits all access nodes. A cell gets the term if it is within 250 km of a populated area.

**Not fixed.** A node that restarts, or that is further away, still needs a leader.

**Test.** `AdvanceFencerTest.EmptyCellsWithinTheTravelMarginGetATerm`.
