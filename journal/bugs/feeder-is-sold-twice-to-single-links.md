# Feeder links are oversold to minimums with one link

- **Status:** fixed.
- **Found by** an independent model tester: feeder links of 100 Mbit/s were sold to 1.6 minimums of 55 Mbit/s each, and one was suspended for 27 s without a fault.
- **Cause.** The forecast divided feeder links like a fluid. Only beams had a charge for whole floors.
- **Fix.** `compute_feeder_share` counts the whole floors of a feeder link, and the minimums that `max_links` lets share the remainders. These minimums are [restricted](../restricted-minimums.md).
- **What failed.** The first fix charged the remainders against all minimums, and refused small ones that fit there.
- **Tests.** `Backhaul.FeedersCarryOnlyTheFloorsThatTheLinkLimitAllows`, `Backhaul.SmallMinimumsTakeTheRemaindersOfFeeders`.
- **Cost.** Four satellites now admit 4 such minimums instead of 6.
