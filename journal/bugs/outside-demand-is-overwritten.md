# The demand of an outside host's terminal was reset, or invented

**Found by** an independent model tester, without any fault.

| Trigger | Result | Cause | Fix | Test in `OutsideRelayTest` |
|---|---|---|---|---|
| The API moves a terminal whose program has set a demand | 2 Mbit/s fell to 0 for good | Every row set the demand, in the program and in the relay's copy | The program's demand lasts until the row's demand changes, or the admission ends | `StatedDemandOutlastsARowThatKeepsItsDemand`, for the copy. The program's side was only run by hand |
| Two changes of demand within 200 ms, beside an uplink minimum | 3 or 4 of 60 terminals were billed 2.2 GB a day at a demand of 0 | The relay took the paired minimum of a report for a downlink demand | A report up to the paired minimum states no more than the row's demand | `ReportOfAnUplinkMinimumIsNoDownlinkDemand` |

**Wrong at first.** A second model tester showed that this billed 0 for a program that offered exactly the paired minimum, and still billed an idle one. No inference from one rate can be right.
The program now states both directions in its next poll, after each change and each row. A report only bridges the 100 ms until then.
