# A slow relay hid a cut from minimums

**Found by** the fault search. A cell was cut off, and its users' minimums ran on protection copies. A plan ended those copies before the
terminals had heard of the cut: `displaced_minimum`.

**Cause.** On a slow or lossy relay a node announced no `probe_missed`, and long round trips also postpone `gateway_overdue`. The missing
invariant is that minimums hear of a cut after two silent epochs on any relay.

**Fix.** `probe_missed` follows two silent epochs on such a relay.

**Test.** `full_beams/copy_is_withdrawn`.
