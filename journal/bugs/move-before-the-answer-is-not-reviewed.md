# A move before the first answer was never reviewed

**Found by** an independent model tester. 20 of 20 minimums that moved to single coverage within 0.5 s of their request stayed `admitted` without the reason `unprotected`.

**Cause.** A leader reviews a move when a report asks for a token. The token of the first answer ended that asking, although it was for the old position. A best-effort
terminal whose change to a minimum was undecided never began it.

**Missing invariant.** A token ends the asking only if its decision had the position, or a report has asked since the move.

**Fix.** A terminal remembers a move from the first transmission of its request until such a report leaves.

**Cost.** One more report and token after such a move, a redirect of a request, or a restart.

**Test.** `MovedRequestTest.MoveBeforeTheFirstAnswerIsReviewed`.
