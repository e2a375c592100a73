# A new region needed `recover` if a machine failed during its first election

**Found by** the project's own records. In virtual time, with one member killed in the 0.5 s after the first vote and then replaced, 6,478 of 20,000 groups never got a leader.

**Cause.** The first commit needs all members. Replicas campaigned with a replacement only while their logs were empty, and the first leader's entry ended that.

**Fix.** In a region that is not active, a replica that neither votes nor has a leader campaigns with the latest replica of each slot, if those keep a majority of the membership in its log and only move it forward.
Its election needs all of them. Any message of a leader ends the substitution. A region becomes active only once its moves are complete, so a replica with an outdated layout never substitutes in a group that has users.

**Test.** `GroupIsCreatedWithTheReplacementOfAMemberThatFailedAfterItsVote`. With the fix, 20,000 of 20,000 seeds converge.

**Cost and limits.** A move in a new region delays its activation. The loss of a majority in that instant still needs `recover`.

**Not fixed.** A machine that restarts while a recovered region [repeats a move](returning-machine-stops-recovered-region.md) does not start the removed replica, which the group can still count. Starting it needs its port and its keys on machines that have
dropped them, and if every slot has moved, both sets of replicas could elect a leader. A second `recover` ends that state.
