# `status` counted a customer host twice

**Found by** an independent model tester: `cluster_min_rate_users` was too high after a paused host resumed. `_served` had the same error, which could hide an outage.

**Cause.** The counts summed all instances. One that has missed its takeover still reports its users.

**Fix.** Only the instance with the highest assignment counts.

**Test.** `StatusTest.InstanceThatMissedItsTakeoverAddsNoUsers`.
