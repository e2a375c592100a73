# A new minimum was suspended before its first gateway lease

**Found by** the counter `uncaused_suspension`, in two stored regressions and in 2 of 140 seeds of an early version of the class `contracts`. All had limited gateways. A minimum had no grant for 0.4 s after its acknowledgement, and was suspended in the last epoch of that.

**Cause.** The leader delays an acknowledgement by the time from a plan to its first grant. With limited gateways, the access node first needs a lease, which that time did not include.

**Fix.** With a limited gateway, the delay is four epochs longer. It is a fixed time, like the rest of the delay, so a lease that takes longer still shows as a violation.

| Scenario | Epochs lost before the first grant, before | After |
|---|---|---|
| 381 answers under a ring | 10 | 0 |
| 3,812 answers under 1,200 satellites | 228 | 1 |
| `second_floors_take_the_leases_of_a_failover`, seed 2 | 18, and 7 suspended | 4 |

**Cost.** In such a network, a new minimum is acknowledged 0.4 s later: after 1.0 s instead of 0.6 s.

**Tests.** `AcknowledgementQueueTest.MinimumAlsoWaitsForTheLeaseOfALimitedGateway`, and seed 2 of the regressions `floor_ends_before_its_gateway_lease` and `second_floors_take_the_leases_of_a_failover`.
