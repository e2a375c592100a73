# A split minimum stays unserved at a full feeder link

- **Status:** fixed.
- **Found by** an independent model tester. Six minimums of 52 Mbit/s shared five feeder links of 100 Mbit/s. Without a fault, the split one was unserved without a notice for 14 to 41 s, and another was suspended for 60 s.
- **Cause.** When the channel improved, the terminal valued the units of its part at the new CQI, although the feeder link had no rate for that. The node refused the claim, and the terminal repeated it. It also counted
  the pending claim as held, because the link had the units, and so reported no suspension.
- **Fix.** The search counts the terminal's own floor at its own CQI against the backhaul, and keeps that CQI if no rate is free. A claim that raises the CQI beyond the free rate counts as held only once the node says so.
  In the simulated scenario both outages (10.6 s and 59.9 s) disappeared; the second was not traced by itself.
- **Tests.** `FloorSearch.OwnFloorGainsNoRateBeyondTheBackhaulAtAHigherCqi`; `test_split_minimum_uses_the_remainders_of_feeder_links` in `test_large_minimums.py`.
- **Cost.** None measured.
