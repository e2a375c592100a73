# Minimums were suspended beside spare units once their tokens expired

**Found by** an independent model tester. After 15 to 30 minutes without a leader, access nodes refused all claims. A partition of 40 minutes had an availability of 73.8%.

**Cause.** Only a leader renews a token, and its expiry was enforced whether or not a renewal was possible.

**Fix.** A claim with an authentic but expired token makes the access node search for the region's leader. After 540 ms without one, it grants such claims, until 30 s after the leader's return.
They rank below every valid token, because the user can have been released and its capacity sold.

**Rejected.** A longer lifetime only moves the limit, and keeps the rank of released users for longer.

**Cost.** Whoever has a terminal host's keys can use a released user's token for spare units on a node without that leader, until the keys are rotated.
On a full beam, minimums with expired tokens lose their order. Their first claim on a node without a recent search waits for 0.6 s.

**Tests.** `RegistryOutageTest.MinimumOutlastsItsTokenWhileItsRegionIsDown`, `ClaimTest.ExpiredTokenGetsOnlySpareUnitsWhileNoLeaderAnswers`.
