# A copy that carried a minimum was withdrawn during a suspicion

**Found by** the fault search: `displaced_minimum` without a notice, in `claims_wait_for_a_leader` and `several` 3300093.

**Cause.** The floor's node was cut, and a shared copy on a contended beam carried the minimum. The terminal suspected the node, but
still counted its floor. It therefore retained nothing, and its search claims on a contended beam only once the floor has failed. The copy ended first.
The missing invariant is that units are retained as soon as the minimum *may* depend on them.

**Fix.** Retention also runs without the floors of suspected nodes, on the contended beams of healthy ones.

**Cost.** After a false suspicion, such a minimum is held twice until the node is healthy again.

**Test.** `Floors.ContendedCopyIsClaimedOnceTheNodeOfTheFloorIsSuspected`.
