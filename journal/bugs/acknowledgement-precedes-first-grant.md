# After a failover, an acknowledgement preceded its first grant

- **Found by** an independent model tester.
- **Cause.** Only the leader that decided an admission delayed its answer. A successor answered repeated and overdue requests from the ledger at once.
- **Invariant and fix.** Any leader sends a minimum's first acknowledgement 4 epochs after it has seen a floor in its plan. Until then an overdue request gets `commit_timeout`.
- **Cost.** About 0.8 s more for these answers. If no floor fits for 1.2 s, the committed answer is sent without one, so that the terminal can claim.
- **Test.** `AdmissionAnswerTest.FirstGrantPrecedesTheAcknowledgementAfterAFailover`.
