# `restart` refused a hung replica, and never ended after a move

Found by an independent model tester, in the fix of [hung and retired nodes](restart-of-hung-or-retired-node.md), which had missed the controllers' own loop.

**Cause.** The loop started first only the replicas whose process had exited, so it then refused a healthy one for the sake of the quorum. It also
removed from its list only the replicas that the launcher still described, so a moved one stayed forever.

**Missing invariant.** A replica that does not answer goes first, and each round starts from the replicas that still exist.

**Tests.** `test_restart_starts_a_hung_replica_first`, `test_restart_skips_a_replica_that_is_moved_meanwhile`.
