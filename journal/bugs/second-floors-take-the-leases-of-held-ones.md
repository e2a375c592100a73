# Second floors took the gateway leases that held floors needed

**Found by** the fault search, as `displaced_minimum` about 0.9 s after a gateway's failure.

**Cause.** A gateway treated held and requested floors alike, and leased both irrevocably for ten epochs. Terminals claim second floors on a missed probe, before the nodes move their held ones. Standby capacity was also not where the floors moved.

**Fix.** Held floors, and for three epochs their standby capacity, precede requests. [floor-leases](../floor-leases.md#held-and-requested-floors) has the rules, the figures and what remains open.

**Tests.** `CapacityPoolTest.HeldFloorsOfAFailedGatewayPrecedeEarlierRequests`, `RecentRequestsLeaveTheStandbyCapacity` and `LeaseSplitterTest.StandbyCapacityLiesWhereTheFloorsWouldMove`; the regressions `failover_misses_the_standby_leases` and `floors_move_between_full_gateways`. `share_ends_before_a_secured_floor` and `copy_ends_at_a_full_gateway` passed before this change too, and their causes were not traced again.

**Cost.** Two fields in a request, which older gateways ignore and older nodes omit. A new floor can wait three more epochs where it fits only in standby capacity. A shared copy needs a secured lease, so fewer start where gateways are half full.
