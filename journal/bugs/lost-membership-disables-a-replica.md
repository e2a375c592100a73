# A resumed machine made a recovered replica count itself as replaced

**Found by** an independent model tester. A paused replica resumed after `recover`, and answered queued vote requests with a membership that the recovery had lost. A healthy replica then reported "replaced by another member" until it restarted.

**Cause.** A candidate believed the membership of any vote response.

**Missing invariant.** Only a newer log can tell a member that it was replaced.

**Fix.** A voter attaches its membership only for a candidate with an older log, and a candidate reads it only in an answer to its current ballot.

**Test.** `MembershipTest.DelayedVoteResponseWithALostMembershipReplacesNoMember`.
