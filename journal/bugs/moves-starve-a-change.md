# Commits of moves starved a change of terms

Found by an independent model tester, as a regression of committing each move and rank review. With 400 ms syncs and a move every 0.3 s, up to 6 of 10 changes were undecided
after 20 s. Commit 918e892 decided them in about 1 s.

**Cause.** A leader discarded a request while its user had any proposal, and the next review started as soon as the last one was committed.

**Missing invariant.** A user's request precedes the leader's own next proposal for that user.

**Fix.** The leader keeps the latest such request, and handles it before it starts reviews or location commits. The tester's ten changes now take 2.3 s.

**Test.** `CustomerRequestTest.CommitsOfMovesOnSlowDisksDoNotStarveAChange`.
