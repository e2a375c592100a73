# An answer restated the rank from before a move

**Found by** an independent model tester. Five customers moved to the next tile in a shortage, and then changed their priority. Their history had the first admission epoch,
but they were suspended in favour of later arrivals, and `check` reported `displaced_minimum`.

**Cause.** A terminal that meets a shortage after a move claims with its arrival epoch from then on. The leader had exempted the move, so its next token had the earlier epoch,
and the terminal recorded that.

**Missing invariant.** The recorded rank is the one with which the terminal claims.

**Fix.** Every acknowledgement is recorded with the later of the two epochs, as restated ones already were.

**Test.** `RestartedVehicleTest.RecordsItsArrivalInTheAnswerToAChangeOfPriority`.
