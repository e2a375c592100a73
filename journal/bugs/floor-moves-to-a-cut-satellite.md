# A terminal gave up a cell for a satellite that had been cut for 0.3 s

**Found by** the fault search: `former_seed_several_1100141`, with `displaced_minimum`. In the shortage that followed, such a minimum did not get its floor back.

| Cause | Fix | Test |
|---|---|---|
| On a relay that reorders by 500 ms, late replies to older probes hid the cut for one more epoch | A round of 8 probes without any reply after 170 ms is a missed probe, unless the mean round trip is longer | `GatewayPathTest.UnansweredRoundOfRedundantProbesIsAMissedProbe` |
| A congested host ignores missed probes. It kept other floors meanwhile, but not those on contended beams | It keeps those too, for one epoch after each such map | `FloorRelease.CongestedHostKeepsASecondFloorWhileTheFirstMissesProbes` |

**Cost.** If a lossy relay loses or delays a whole round, the node's minimums claim a second floor in free units.
