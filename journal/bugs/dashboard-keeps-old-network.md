# An open dashboard kept an old network

**Found by** an independent model tester. Under "Live", the page kept the regions from before a split, moved gateways and a user's old
position, and counted retired satellites.

**Cause.** The page reloaded only when a node count changed, and took positions from a stream that omits moves. The missing invariant is
that everything under "Live" is polled or versioned.

**Fix.** `/v1/status` states the version of `/v1/network`, which also changes when a scheduled gateway move takes effect. The page polls
the selected user's position, and counts only access nodes in service.

**Tests.** tests/end_to_end/test_dashboard_changes.py.
