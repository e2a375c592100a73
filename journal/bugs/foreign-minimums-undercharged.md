# A neighbour's minimums were charged less than a region's own

- **Found** while fixing concurrent border admissions: two regions admitted 93 minimums even one after the other, and one region 86.
- **Cause.** A published load was exact only at the reference SNR. The receiver extended it to other SNRs as a clear-sky rate, but minimums with a fade margin and losses cost more on the weak links of the tightest instant.
- **Invariant and fix.** A load takes the same share of its beams in every forecast. The sender scales the rate by the ratio of both capacities on the tile's limiting links, or on the sampled links of its tile group if no search has found those. The format is unchanged.
- **Failed attempt.** The sampled links alone left up to 5.3% of a tile's capacity uncharged.
- **Test.** `CapacityForecast.ChargesAForeignMinimumLikeAnOwnOne`. Over nine rates and losses, the excess fell from up to 14.4% of a tile's capacity to up to 2.5%.
