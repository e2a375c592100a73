# Retiring an access node left its minimums marked as protected

- **Found by** a model tester, as part of "`apply --retire` evaluates no admission".
- **Cause.** Only a request or a move evaluated the mark `unprotected`.
- **Fix.** When the satellites or the usable cells change, `ProtectionSweeper` reviews every minimum. Such a review states no move, so it lowers no rank.
- **Cost.** One forecast query and one token per minimum, at most 64 per epoch and region. An update of orbits alone starts no sweep.
- **Open.** A failover ends the sweep, and none starts if the region has no leader at the `apply`. Nothing tells the operator that the admitted minimums no longer fit after a failure. `known_issues/test_forecast_limits.py` shows both.
- **Test.** `test_retirement_marks.py`.
- **Regression.** An independent model tester scheduled the resize of a cell an hour ahead, and the sweep marked all its minimums: the forecast counts neither the old cell nor the new one until then. The sweep now skips a user under a cell that has yet to start, whose start causes another sweep.
- **Second regression.** Another model tester scheduled an unrelated cell an hour ahead, which then hid a retirement. Only a cell that takes over from a covering one without a gap now postpones the review: `test_cell_that_starts_later_does_not_hide_a_retirement`.
- **Also open** (`known_issues/test_added_node_protection.py`, no fix attempted). New requests under such a cell get `no_protection`. The forecast also keeps the gap before added satellites start, for up to 5 minutes, and no sweep follows their start.
