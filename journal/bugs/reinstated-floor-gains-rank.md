# A reinstated floor gained a rank

**Found by** the replay `full_beams/vehicles_after_a_host_restart`. After a host's restart, a later admission kept its floor while two
earlier ones were preempted: `displaced_minimum`.

**Cause.** While the host was silent, a plan asked for a larger floor. The beam was full, but the request replaced the floor's rank with
that of an offer, which has admission epoch 0 and priority 0. The end of the silence restored only the kind. The missing invariant is
that a confirmed floor has the rank of its terminal's last claim.

**Fix.** A demotion saves the whole rank, and the reinstatement restores it.

**Test.** `FloorTableTest.ReinstatedFloorKeepsItsRankAfterARefusedPlan`, and the replay.
