# A cell beyond the transmitter's range counts as protection

- **Status:** fixed.
- **Found by** an independent model tester. A weak transmitter was admitted with `require_protection` under two cells. When the near one failed, it stayed suspended beside the empty second one.
- **Cause.** Admission tested the power only against the nearest cell, and counted cells by their radius.
- **Fix.** `can_use_cell` tests the downlink, the uplink and, for one link, the size. The forecast ignores the cells that fail it, in charges and in protection. So do the API's `reason` and the check of a network change.
- **Tests.** `UsableCellsTest`.
- **Cost.** The test uses the real signal. A terminal that reaches its only cell, but not with the fade margin, is now admitted at the charge of CQI 1 instead of refused.
