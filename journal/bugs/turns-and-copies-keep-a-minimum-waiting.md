# Best-effort turns and copies kept the backhaul that a minimum waited for

**Found by** the fault search: `backhaul` 75000283, where a minimum waited 3.1 s with its leases complete, and `contracts-single` 17000283, before any fault.

**Cause.** Each turn leaves its rate in quarantine, and the next turns took all that came out of it, the awaited rate included. Dedicated copies yielded only to a lack of floor capacity, not of leases.

**Fix.** Turns leave the awaited rate. A copy ends if that lets the claimed minimums start on the node's secured leases.

**Tests.** `RateLimiterTest.TurnsLeaveTheRateOfAWaitingFloor` and `ClaimedMinimumTakesTheLeaseOfACopy`. The first seed still has a suspension of one epoch before its first grant.

**Cost.** The user of such a copy lacks it until the leader plans another.
