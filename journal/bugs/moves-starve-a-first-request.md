# Moves in every epoch starved a first request

**Found by** an independent model tester. With 20 position updates per second, a terminal stayed `requesting` for as long as they continued.

**Cause.** Each move of an unbound terminal delayed its request to the next epoch. The missing invariant is that a request waits for at most one epoch of moves.

**Fix.** In the epoch for which a request has waited, a move counts as following the request.

**Test.** `CustomerRequestTest.MovesInEveryEpochDoNotStarveAFirstRequest`.
