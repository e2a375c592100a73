# A claimed standby was never replaced

**Found by** independent model testers. Idle users with `max_links = 1` kept a link with the origin `restore` for good.

**Cause.** No leader adopts a claimed standby: it plans its own. Both had the same retention rank, so the planned one never got the
only slot, and the terminal did not release its only link. The missing invariant is that a claim yields to an equivalent plan.

**Fix.** A planned link outranks a claimed one of the same class. That also ends a claimed share on a node that is cut off from its
leader, which kept the only slot from planned units (`unadopted_claim` in the fault search).

**Test.** `StandbyTest`.
