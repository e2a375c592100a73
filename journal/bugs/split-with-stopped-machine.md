# A split with a stopped machine never ended

Found by an independent model tester. The new region had a replica on a machine that was down. It never got a leader, and `retire-host` timed out.

**Cause.** The check before a split skipped machines without a replica. The first election needs all members, and only a leader replaces one.

**Missing invariant.** A replica on a machine that proves to be down can always be replaced.

**Fix.** The check covers every machine that takes controllers. While an inactive region's log is empty, its initial members campaign with the latest
replica of each slot. Such a candidate is in every earlier membership too, and the first commit is unanimous, so only one membership commits.

**Tests.** `MembershipTest.GroupIsCreatedWithTheReplacementOfAMemberThatNeverRan`, `ReplacementsDuringTheCreationOfAGroupLeaveOneLog`,
`test_split_ends_after_a_lost_machine_is_retired`.

A failure between the first vote and the first commit has [its own entry](new-region-loses-member-after-its-vote.md).
