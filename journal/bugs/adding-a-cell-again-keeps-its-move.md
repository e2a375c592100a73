# Adding a cell again did not cancel its pending move

**Found by** an independent model tester, who moved a cell to a mistyped position and then applied the original file. The original cell retired, and its 20 minimums lost service.

**Cause.** A name found only its newest cell, which was the pending one at the wrong position.

**Missing invariant.** A listed cell is compared with every cell of its name that has not retired.

**Fix.** `add_cell` keeps the cell that matches the record, and retires its pending replacement.

**Cost.** The withdrawn cell still serves for 5 s, as every added node does before a retirement.

**Test.** `NetworkUpdateTest.AddingACellAgainWithdrawsItsPendingMove`.
