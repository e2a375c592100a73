# A move briefly put a majority on one machine

Found by an independent model tester. `move 0.0 0.1` sent 0.1 to the machine that 0.0 was leaving. Losing that machine in between stopped the region.

**Cause.** The leader replaced whichever member's successor caught up first, while placement assumed the order of the moves.

**Missing invariant.** No step of a move tolerates fewer machine losses than both the first and the final layout.

**Fix.** `list_due_replacements` withholds a replacement until earlier moves of its region have left its machine. Others proceed, so a dead target blocks
only what depends on it.

**Tests.** `LayoutPolicyTest.ReplacementWaitsUntilAnEarlierMoveHasLeftItsHost`.

**Cost.** Dependent moves run one after the other. `run` and `simulate` still start the moves of one instant together.
