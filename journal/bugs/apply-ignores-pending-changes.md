# `apply` ignored retirements that were already pending

**Found by** an independent model tester, in two forms.

| Trigger | Result | Fix |
|---|---|---|
| One of three cells retires in 30 hours, and a second command retires another now | Both were accepted without losses, since each forecast covered 24 hours. In the other order the second is refused | The forecast is repeated from each later pending retirement, move or orbit. Of changes within an hour, it takes the last |
| A second `--retire` with a later `--at` | It printed the later epoch, and the node retired at the earlier one | A repetition prints the epoch in force. Otherwise the node is a skipped record, with its epoch |

**Test.** `test_apply_considers_retirements_that_are_pending_beyond_its_forecast`.
