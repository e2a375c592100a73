# A customer that had moved was not charged to its cells

- **Found by** an independent model tester. Two cells without a satellite admitted 185 protected minimums. After these moved by 330 m, the cells admitted 184 more, and one cell failure suspended 184.
- **Cause.** `LoadRegistry::make_load` assigned no cell to a user with `moving`, which one move sets. The load went to satellites, and the forecast ignores their load for a request that only cells can carry.
- **Invariant.** Every user is charged to the cells at its last reported position.
- **Fix.** Each report with another position updates the load, a terminal reports every entry into or exit from a cell, and the leader commits each change of cells. A moving user is still charged to satellites in full, because leaving a cell keeps its rank. Its charge to cells therefore counts only for requests that depend on a cell.
- **Cost.** One commit per user and change of cells, and for a minimum one review and token. Vehicles that only a cell covers are now admitted.
- **Tests.** `CellMoveTest`, and `test_moves_under_cells.py`, whose three tests fail with 88ec107.
