# `restart` waited for a scheduled replica to vote

Found by an independent model tester. With a move in `[[changes]]` that was not due, `restart 'controller:*'` timed out and never restarted the leader.

**Cause.** The added replica runs from the start, but becomes a member only at `at_s`.

**Missing invariant.** A restart waits only for a state that the replica can reach.

**Fix.** The launcher reports whether a replica's move is still scheduled. Such a replica only has to answer.

**Test.** `test_restart_does_not_wait_for_the_vote_of_a_scheduled_replica`.
