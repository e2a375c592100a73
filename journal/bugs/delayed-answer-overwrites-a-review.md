# A delayed acknowledgement overwrote the reason of a review

- **Found by** an independent model tester: up to 12 of 1,200 minimums that moved just after their request lost the mark `unprotected`.
- **Cause.** An acknowledgement that waits for the first floor was stored complete, and sent after the token of a later review.
- **Fix.** It takes the ledger's reason when it is sent.
- **Test.** `MoveReviewTest.DelayedAnswerHasTheReasonOfALaterReview`.
