# A freed slot went to a failed node

**Found by** the fault search, `several` seed 1100159: `displaced_minimum` 0.6 s after a cut.

**Cause.** A terminal with one link released its claimed floor for a planned one. The freed slot went to the oldest waiting link, whose
node was cut off and had sent one ordinary map after a delayed reply. A floor that carries the minimum is never evicted, so the planned
one had to wait. The missing invariant is that a free slot goes to the link of the highest retention rank.

**Fix.** Waiting links are adopted in order of rank, and then by how long their nodes have served without a failure.

**Test.** `StandbyTest.FreedSlotGoesToTheBestWaitingFloor`.
