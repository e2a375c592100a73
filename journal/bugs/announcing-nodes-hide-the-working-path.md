# Announcing nodes hide the only path to the leader

**Found by** seed 9400076 of the class `several`: 8 `unanswered_request`. All 15 satellites over a town were cut from the controllers, and its two cells were not.

**Cause.** The uplink router counted a node that sends maps as a working path, and probed the other nodes only if its choice did not count as working. Each repeat
therefore tried the next satellite. A failed path is forgiven after 3 s, and 15 repeats take 4.5 s, so the cells, which sent this host no maps, never got a turn.

**Fix.** After any failure in view, the router probes all nodes unless the chosen path has a recent receipt. The existing token bucket bounds the probes.

**Tests.** `Reports.OneTimeoutFindsTheOnlyNodeThatReachesTheLeader` and `full_beams/only_cells_reach_the_leader.toml`.
