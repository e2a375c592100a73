# A recovery repeated a refused change

**Found by** an independent model tester. A customer that had been refused 20 Mbit/s held it after the loss of the host's directory.

**Cause.** The copy had the last requested terms. The missing invariant is that a copy has only terms that are in force or undecided.

**Fix.** A refused change raises the revision, and the new copy has the terms in force.

**Test.** `OlderDiskTest.ARefusedChangeIsNotRepeated`.
