# A short move under cells caused wrong answers

- **Found by** an independent model tester, under two cells without a satellite. After a move of 1 m, a higher minimum got `no_coverage`. After a move of 550 m out of one cell, the minimum was not reported as `unprotected`.
- **Cause.** The first had [the cause of the uncharged cells](moved-customers-not-charged-to-cells.md). For the second, only changes of tile were reviewed.
- **Fix.** A minimum asks for a token when the set of its covering cells changes, and repeats that until it has an answer. In a tile with a cell, the leader reviews each such report of a moving user, so a failover skips no review.
- **Tests.** `CellMoveTest.ProtectionMarkAndLedgerFollowAMoveOf90Metres`, and `test_moves_under_cells.py`.
