# A drain never ended if the users had exactly one alternative

**Found by** an independent model tester, with ten minimums under two almost idle cells. `restart` and `drain` timed out with "still has 10 links".

**Cause.** The floors moved to the other cell, but each user needs a second link, and the draining node was the only candidate for it.

**Fix.** A draining node takes no standby of a user that has another link.

**Tests.** `KeepsNoStandbyOnADrainingNodeBesideTheOnlyOtherNode` and `test_node_with_one_alternative_is_drained`.

**Cost.** Such users have one link until the drain ends, as they would while the node is stopped.
