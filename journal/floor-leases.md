# Floors that outlive their gateway leases

## Problem

22 of 1,000 seeds of `backhaul` failed (from 500000), 19 of them with `displaced_minimum`. A temporary build printed each node's budget, demand and leases per gateway in every epoch.
Nearly all displacements had one form: the leases of a node had a gap of 1 to 3 epochs, several epochs ahead. A sent lease never falls, so nobody can fill a gap once others hold its epochs.

## Mechanisms

| Cause | Change |
|---|---|
| A dead gateway's lease ends up to 2 epochs before the shares that the others have leased by the time it is suspected | Where room is *scarce*, a node renews in every epoch and suspects after one missing answer. A gateway with partial standby capacity leases shares for 7 epochs, not 8 |
| Terminals claim second floors on a missed probe, and those requests took the epochs that held floors needed 100 ms later | For three epochs after a missing answer, a node with scarce room asks only for the floors that it holds |
| A node with one unlimited gateway saw ample room, and had no standby capacity | Partial standby capacity counts as scarce room, which makes a node use up to six gateways |
| Floors left a gateway before another had leased them | They stay in its request until then |
| The split rounded up, and gave one bit to a full gateway in every round. The node's last floor then never started | It rounds down |
| The predicted rate continued across gaps, beyond a dead gateway's lease, and for gateways that the node was leaving | Only the end of an answering member's lease continues |
| A floor started on a share whose fall was already leased | All ten epochs count. A share stands in for the last two only up to a sixteenth of its gateway |
| A gap ended a floor up to four epochs early | Renewals get shorter instead |
| A preemption took effect before its request was leased, and guarantees ignored the backhaul | The preemption waits. A guaranteed request is not dropped, and a floor that is about to end gets no guarantee |
| A copy or share carried a new minimum, and ended in the next map | A copy starts only if it could become a floor. A request whose link has the units is granted on the leases of the next three epochs |
| Each step of a calibrating clock made a restarted gateway wait another 1.25 s, for up to 4 s in all | Leases name epochs, so only a step back by over 1 s discards them. The wait counts from the start of the process |
| Rates that left quarantine went to links in table order, so some never got their turn | They go in the order of the turns |
| A node rejected a probed gateway that was full of lower priorities | It accepts it |
| A gateway planned all unsent rates anew in each epoch. After a zone's failure, early requests took the standby capacity of nodes that had skipped a renewal. This displaced minimums in `zanthe-backhaul` | Planned floors and standby capacity stay, as if they had been sent |

Room is scarce for a node if one of its gateways is half full of floors, or leases less standby capacity than requested.

## Gains

The 33 failing scenarios were replayed with their own seed and five others, because a single replay passes by chance after any change of timing. The changes were measured in groups, not one by one.

| After | Failed of 198 replays | Fresh seeds of `backhaul` |
|---|---|---|
| No change | 107 | 22 of 1,000 |
| Early suspicion, shorter shares and renewals, more gateways, predictions | 67 | |
| Floors stay until leased; no second floors in a failover | 57 | |
| Clock steps, waiting preemptions, guarantees | 18 | 9 of 1,200 |
| Rounding, turns, copies, the limit on shares | | 5 of 900 |

## Not built

| Option | Why not |
|---|---|
| Floor leases of 13 epochs | A restart and a preemption between nodes would take 0.3 s longer, too near the 2 s limit |
| An unleased reserve in place of partial standby capacity | Best effort could not use it meanwhile |
| Held floors precede requested ones at the gateway | It needs a further field in each request. The node's own restraint covers a failover, but not a node that never used the failed gateway |

Moving floors to the gateways with unused leases first, together with the restraint on second floors at every node, was built and removed: 17 of 188 replays failed with it, and 16 without.

## Searches afterwards

On d0216bff, from seed 13000000. The realistic classes have no backhaul limits, so these changes do not affect them. `known_issues/test_failing_seeds.py` has each failing seed.

| Class | `small` | `backhaul` | `payloads` | `uplink` | `no-fault` | `single` | `several` |
|---|---|---|---|---|---|---|---|
| Failed | 0 of 1,000 | 1 of 1,000 | 2 of 1,000 | 1 of 1,000 | 3 of 600 | 1 of 600 | 5 of 400 |

## Held and requested floors

A later round traced the remaining failures in the same way. A request now says which part of its floors no map has yet.

| Cause | Change |
|---|---|
| Second floors took the last epochs of a lease, one to three epochs before the held floors of a failed gateway asked for them | Held floors precede requested ones and copies. For three epochs, a request gets the last epochs only beside all standby capacity |
| A failover waited for the gateway's next allocation, which leased one more epoch to others | More held floors than fit start an allocation at once |
| Standby capacity was split by the gateways' capacities, but floors fail over by their room | Both use the room. Only held floors have standby capacity |
| A new floor waited for its smallest part, at a full gateway | `startup_bps` asks each gateway for the other parts too, from unleased capacity |
| While a gateway was silent, shares became second floors beyond the secured leases, and a lower rank ended at the gap | They need a secured lease then. So does every new copy |
| Requested first units let other requests preempt before their leases existed | They do so only if they do not fit beside the held floors |

Each row is a replay of the same scenarios, with further seeds. The scenarios were chosen because they failed, so the first row overstates the gain.

| Version | Runs that failed |
|---|---|
| Before; 29 scenarios with 8 seeds | 82 of 232, 22 of them `uncaused_suspension` |
| Precedence of held floors, with `startup_bps` for 8 epochs | 64 of 232, 37 of them `uncaused_suspension` |
| The 7 scenarios with that counter: `startup_bps` for 10 epochs | 35 of 56 before, 24 after |
| The same, and a refused floor is planned again | 3 of 56 |
| The 22 others: standby capacity by room | 13 of 88 |
| The same, and the signal of a silent gateway | 9 of 88 |

**Fresh seeds gained little.** `backhaul` failed in 5 of 1,000 from 71000000 before. During the work it failed in 4 from 73000000, 5 from 74000000 and 3 from 75000000, where `payloads` failed in 4 and `uplink` in 2.
Seed 75000301 of each class has no controller for 5.5 s, and also fails without backhaul limits. `bent-pipe` delivers 85.9% of its bound before and after.

| Tried and removed | Result |
|---|---|
| Acknowledge 8 epochs after the plan, not 4 | 13 of 56 alone, and no gain beside planning a refused floor again |
| No share ever becomes a floor without a secured lease | 26 of 186 with it, 22 without |
| A node asks for no more standby capacity during a failover, so that it does not dilute that of nodes that notice later | 22 of 186 with it, 24 without. It fixed `payloads-backhaul` 71000019, but seed 2 of `standby_capacity_is_partial` failed; that was not traced |

**Open.**

- A share that becomes a floor beyond the secured leases can displace another at a known gap (`backhaul` 73000306). The credit for shares does the same where room only looks ample (`payloads` 75000078).
- The leases of a new floor can take 11 epochs, and its acknowledgement waits for 7 (`backhaul` 73000956). A leader would have to hear when the floor is held. In 71000929, the acknowledgement skips that delay; not traced.
- A terminal takes a first unit as working although its node's gateway has failed (`backhaul` 72000764 with `run.seed` 2).
- A gateway leases a part of a floor, which is of no use (`zone_fails_while_floors_move`).
- 420 users that take turns on 6 Mbit/s wait 1.2 s for each, which the search counts as unserved (`backhaul` 71000718).
