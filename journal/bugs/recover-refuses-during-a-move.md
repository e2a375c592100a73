# `recover` refused a leaderless region during a move

**Found by** an independent model tester. The majority was lost while the added replica followed but was no member yet. `recover` said that the region had a leader.

**Cause.** A replica forgot its leader only by campaigning, which one without a slot never does.

**Missing invariant.** A replica names a leader only while it hears from it.

**Fix.** A replica without a slot forgets its leader at its election timeout.

**Test.** `MembershipTest.ReplacementThatIsNoMemberYetForgetsADeadLeader`.
