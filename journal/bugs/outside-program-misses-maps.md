# An outside program had no grant for 3 s after a pause of 2 s

**Found by** an independent model tester. The service record showed the first 1.3 s as served, and the rest as `access_node_failure`.

**Cause.** After 0.8 s the relay's copies acknowledge the maps, and the nodes discard them. Maps are deltas, so the returning program had a gap that nothing could fill until its sessions timed out.

**Fix.** Whenever the program connects, the relay asks each node for a new session. The same pause now costs 0.1 s. If that request is lost, the timeout still applies.

**Test.** `OutsideRelayTest.ProgramThatReturnsGetsNewMapSessions`.
