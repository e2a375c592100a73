# A short move under cells causes wrong answers

- **Status:** open. No fix was attempted.
- **Found by** an independent model tester, under two cells without a satellite. After a move of 1 m, a higher minimum gets `no_coverage`. After a move of 550 m out of one cell, the minimum is not reported as `unprotected`.
- **Cause.** The first has [the cause of the uncharged cells](bug-moved-customers-not-charged-to-cells.md). For the second, `RankReviewer::handle_report` reviews only changes of tile.
- **Tests.** `test_moved_customer_can_raise_its_minimum` and `test_move_out_of_the_second_cell_is_unprotected` in `known_issues/test_moves_under_cells.py`. Both pass if the terminal starts at its final position.
