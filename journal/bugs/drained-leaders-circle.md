# Drained replicas passed leadership back and forth

Found by an independent model tester. With two drained replicas, leadership changed about six times a second and nobody was admitted.

**Cause.** A drained leader resigned to the first synced member, and knew nothing of that member's drain.

**Missing invariant.** Leadership goes to a drained replica only if no other can lead, and then stays there.

**Fix.** A drained or isolated member campaigns later and says so in its acknowledgements. A leader resigns to it only when it is itself being replaced.
A transfer blocks proposals, so it is not repeated to a member whose disk has not caught up with the last attempt.

**Tests.** `ResignationTest`.

**Cost.** If only drained members survive a leader, the election takes 300 ms longer.
