# A leader change lost the review of a move

- **Found by** an independent model tester. Customers moved twice within 0.3 s while their leader was killed, and 3 of 48 stayed marked as protected under one cell.
- **Cause.** Only a request for a token started a review. An access node repeats its last uplinks to a new leader, which can therefore review the first move again after the terminal
  has had its token for the second. A review can also fail with its leader after the terminal has stopped asking.
- **Failed attempt.** Reviewing only a user's first report to a new leader left 1 and 10 of 48 wrong in two of nine rounds, because that report can be the repeated one.
- **Fix.** A report that asks for no token causes a review of the mark if it changes the user's cells, or leads to a tile that is not the admission tile. It states no epoch of the move, so this review lowers no rank.
- **Requests too.** Another model tester restarted a host from an older directory, whose terminals then stated their moves only in requests for the committed terms. The same rule applies to a request's position.
- **Cost.** One forecast query and one token for each such report, and per failover for each moved minimum near a cell; at most 64 per epoch and region.
- **Tests.** `MoveReviewTest.ReviewOfARepeatedOlderReportDoesNotLast` and the three beside it.
- **Open.** A review's token is sent once. A model tester paused leaders after quick moves, and up to 9 of 500 terminals kept a reason that the ledger no longer had, against 21 to 25 before. No fix was attempted, and no test shows it.
