# An area's used share was lower after a shortage than before it

**Found by** an independent model tester. After 150 minimums were admitted and deleted, `/v1/capacity` showed 19% instead of 43%, until the registry failed over.

**Cause.** The later figure is the exact one. Without local samples, a tile's limit is lowered by a bound of the sampling error (`compute_sampling_error`). A shortage makes the forecast scan the area, and the bound then ends.
The reservations are equal in both states. On a ring of 48 satellites, the share is 0.163 before and 0.078 after, and the tile sells the same 495 Mbit/s in both.

**Fix.** The figure is unchanged, and its description says that it has a margin. Three ways to make it independent of the history were worse. With 1,000 minimums of 1 Mbit/s around 10°N, where the scanned share is 0.164:

| Option | Before a shortage | After it |
|---|---|---|
| Unchanged | 0.269 | 0.164 |
| The share without the bound | 0.067, which understates use | 0.164 |
| The same, with each area's own search | 0.011, and 5 ms per area | 0.248 |
| Always with the bound | 0.269 | 0.525, and 1.0 while a fifth can be sold |

A scan of each of the 200 listed areas would let a read delay admissions.

**Test.** `AreaCapacityTest.SpareRateAfterAShortageCanBeSold` compares the later share with what is then sold. It replaces an expected failure that took the bound for the true value.
