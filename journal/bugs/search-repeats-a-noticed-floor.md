# After a notice for backhaul, a terminal claimed the same floor again

**Found by** the fault search: `regressions/floor_ends_before_its_gateway_lease`, which had `displaced_minimum` with 5 of 41 seeds.

**Trace.** A falling budget caused a notice on a nearly empty beam. The search saw the free units and claimed them. The node answered `held` and repeated the notice, every 10 ms, until it ended the floor. Another node had room.

**Missing rule.** A notice shows that its beam has no room for that user, whatever its free units.

**Test.** `NoticeOnAFreeBeam.SearchClaimsOnAnotherNode`. This fix alone left 1 of the 41 seeds, in which the node cancelled its notice and then ended the floor.

**Cost.** None.
