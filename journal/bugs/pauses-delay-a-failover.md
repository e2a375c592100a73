# Three pauses delayed the next failover to 2.5 s

**Found by** an independent model tester, in the first version of the [timeout extensions](../control-overload.md). All controllers paused three times for 0.6 s, and the leader was killed 0.8 s later: 17 `unadopted_claim` on idle CPUs.

**Cause.** The extension could reach 2 s, the whole limit for an adoption, and lasted up to 8 s. No measurement tells such pauses from an overload, so the bound must fit the promise.

**Fix.** An extension is at most 0.6 s, and ends after 2 s without a delay. The tester's case then failed over in 1,049 ms, and passed. With 1 s instead of 2, congestion at intervals of 1.15 s caused elections again.

**Test.** `OverloadTest.FailoverRightAfterThreePausesLeavesTimeForAdoptions`.

**Cost.** A leader that stalls for over about 0.9 s is replaced, also under overload. All of seeds 1 to 30 of the class `overload` pass.
