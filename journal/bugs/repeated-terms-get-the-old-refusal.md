# A request with a move got the refusal of the old position

**Found by** an independent model tester. About 2% of 500 refused terminals that moved and requested the same terms in one update were refused with the old position's reason.

**Cause.** Equal terms started no new sequence number while the automatic repeat was undecided, so the answer to that repeat counted.

**Missing invariant.** A request is identified by its terms and its area.

**Fix.** Equal terms replace an undecided request if the terminal enters another tile, enters or leaves a cell, or has done so since the request left. Smaller moves keep the
sequence number, so that a client that repeats its request with every position still gets a refusal.

The first version remembered the move until a report asked for a token. An independent model tester showed that equal terms at 10 Hz then replaced the request without end,
because reports wait behind requests. The first transmission of a new sequence number now ends the move.

**Tests.** `MovedRequestTest.RepeatedTermsAreDecidedAtTheNewPosition` and `RepeatedTermsAfterOneMoveAreDecided`.
