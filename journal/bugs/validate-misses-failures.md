# `validate` missed a gateway, uncovered customers and a shortage

**Found by** an independent model tester. `validate` listed nothing for a network whose bent pipes reach one gateway, for 5 uncovered customers among 1,000, and for 198 Mbit/s of minimums on gateways that admit 180.

**Cause.** It had its own, simpler rules: it counted gateways without their reach, tested 64 users per population, and compared nominal rates with nominal capacities.

**Fix.** The survey tests the tile of every listed user, and with bent pipes the gateways and zones that its satellites reach. Above 1,000 tiles, neighbouring tiles take turns at the sampled instants,
so a tile without any coverage is always found. Gateways and minimums are charged by the forecast's own functions, so that code moved to `capacity/`.

**Test.** The `test_validate_*` tests of `test_planning_agreement.py`, three of which were strict expected failures.

**Cost.** The first version [was up to 11 times slower and missed gaps](validate-misses-gaps-of-small-populations.md), and [listed false shortages](validate-lists-a-survivable-zone-loss.md). `validate` still adds up the capacities of gateways that only some bent pipes reach.
