# Claims stayed unadopted although a leader ran

**Found by** the fault search: `unadopted_claim`. The missing invariant is that every claim ends or gets a lease while a replica reaches its node.

| Cause | Fix | Test |
|---|---|---|
| On a lossy relay, single late replies counted as congestion. The leader then never handed over for a node that did not hear it | A session is congested only once all of its replies have been late for 0.5 s | `full_beams/node_does_not_hear_its_leader`, seed 2 |
| A share that equalled its lease was adopted without a change, so no plan ended the claim | The access node ends such a claim when it would report it | `ClaimTest.ShareThatEqualsItsLeaseNeedsNoPlanForItsAdoption` |
| A terminal took an earlier share for the unit of its recovery, which ends by itself | A link with several units is released | `full_beams/share_outlasts_a_recovery`, which also passes with only the previous fix |
| A new leader got claims only with the node's next periodic report, and dropped those that preceded its connection. Losses delayed that by up to 0.7 s | Claims follow the lease report at once, and the leader keeps them | `ClaimTest.NewSessionGetsUnadoptedClaimsWithItsLeases`, and `full_beams/timeout_from_before_a_host_restart` with seed 2 |

**Not fixed.** Claims still wait while slow disks or repeated pauses leave no leader for 2 s: `known_failures/claims_wait_for_a_leader`.
There, each sync takes 915 ms. A new leader comes 1.9 s after the pause, which fits a sync in progress and one for the vote.
Short pauses are [fixed](paused-leader-steps-down.md), and `long_pauses_on_lossy_relay` rarely fails. Neither costs a grant.

**Tried in vain** on `known_failures/slow_successor_in_a_hot_region`. Its successor has 3.5% of a core. It has all lease reports 1.3 s after the failure, but needs 1.2 s more to give them to the planner,
one node per timer call. Each row adds to the one above. None passes a seed, so none was kept.

| Change | `unadopted_claim` on seeds 1, 2, 3 |
|---|---|
| None | 369, 814, 3,214 |
| Nodes with claims connect first, for 16 ms per call and without pauses | 333, 524, 4,176 |
| No repeats of claims behind unacknowledged reports | 357, 532, 619 |
| 50 ms per call | 38, 31, 1,068 |

A plan needs the digest of all of a node's leases, so an adoption cannot precede the connection. Sending that digest in the report was not tried.
