# A lost report left a move without its review

**Found by** an independent model tester. 600 minimums changed their terms, and moved to single coverage 0.1 to 0.8 s later. With 10% relay loss,
about 20 stayed `admitted` without the reason `unprotected`. Jitter alone caused up to 4.

**Cause.** A terminal counted a move as reported when the report left. The token of the earlier change then ended its asking. If that report
was lost or overtaken, no later one asked for a token, which is what starts a review.

**Fix.** A move is reported only once the current leader has sent a receipt for a report that asks for a token, and that left after the answer to the last
request. Until then no token ends the asking.

**Cost.** 8 bytes per terminal, and one more report and token if a token precedes the receipt.

**Tests.** `Tokens.MinimumAsksUntilALeaderHasTheReportOfItsMove` and `Tokens.AnswerToAChangeDoesNotCoverALaterMove`.
