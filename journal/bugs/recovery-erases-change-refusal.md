# A recovery erased the refusal of a change

**Found by** an independent model tester. After a start from older logs, 20 of 20 refused changes read as decided, with the old terms and no `change_refusal`.

**Cause.** The copy of such a terminal has the terms in force, [so that the change is not repeated](recovery-repeats-refused-change.md), and had nothing else of the change.

**Fix.** The copy has the reason, and the rebuilt terminal shows it and keeps it in its later copies.

A second tester showed that the answer to the terms of the copy erased the reason again, if the logs had yet older terms. An acceptance now leaves it.

**Tests.** `RecoveryClusterTest.ARefusedChangeKeepsItsReason` and `ARefusedChangeAfterAnAcceptedOneKeepsItsReason`.
