# A slow relay hid a cut from minimums

**Found by** the fault search. A cell was cut off, and its users' minimums ran on protection copies. A plan ended those copies before the
terminals had heard of the cut: `displaced_minimum`.

**Cause.** On a slow or lossy relay a node announced no `probe_missed`, and long round trips also postpone `gateway_overdue`. The missing
invariant is that minimums hear of a cut after two silent epochs on any relay.

**Fix.** `probe_missed` follows two silent epochs on such a relay.

**Test.** `full_beams/copy_is_withdrawn`.

## Reordered replies

**Found by** the fault search, `several` 5187. On a relay that delays a fifth of all datagrams by up to 0.5 s, terminals heard of a cut after 0.85 s.

**Cause.** A lossy relay gets eight probes per round. Each late reply to the last round before the cut restarted the silence.

**Fix.** A late reply counts only if it is the first to its round, and `probe_missed` ignores the others too.

**Test.** `GatewayPathTest.LateRepliesToAnAnsweredRoundDoNotDelayTheDetectionOfACut`.
