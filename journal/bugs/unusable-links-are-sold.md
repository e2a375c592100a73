# Satellites that a terminal cannot receive are sold

- **Status:** fixed for open-ended minimums.
- **Found by** an independent model tester: under a mask of 10 degrees, 50 of 715 terminals with a receive gain of -15 dB were suspended for up to 23 s without a fault.
- **Cause.** The forecast charged a link without a signal at CQI 1. It likewise counted a fraction of a minimum with one link on a beam that is too small for it.
- **Fix.** Such minimums must also [fit the links that they can use](../restricted-minimums.md).
- **Tests.** `UsableLinksTest` compares the admissions with a brute-force count.
- **Cost.** The simulated scenario admits 219 instead of 720, and suspends nobody. Before, `check` also reported `overcommit` in it.
  With the default mask, `capacity` falls from 319 to 274; the linear program fits at most 310 in any distribution.
