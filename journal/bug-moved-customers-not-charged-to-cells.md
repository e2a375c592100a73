# A customer that has moved is not charged to its cells

- **Status:** open. No fix was attempted.
- **Found by** an independent model tester. Two cells without a satellite admit 185 protected minimums. After these move by 330 m, the cells admit 184 more, and one cell failure suspends 184.
- **Cause.** `LoadRegistry::make_load` assigns no cell if `entry.moving`, which one move sets. The load goes to satellites, and the forecast ignores that load for a request that cells can carry.
- **Why the condition cannot simply go.** The ledger's position follows only changes of tile or of `moving`, so a vehicle would stay charged to a cell that it has left. The leader must first learn and commit changes of the covering cells.
- **Test.** `test_moved_customers_keep_their_cells_full` in `known_issues/test_moves_under_cells.py`. It passes without the move.
