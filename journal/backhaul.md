# Backhaul: bent pipes, feeder links and gateway leases

## Problem

`capacity_gbps` was read and ignored. One gateway of 1 Mbit/s in New Zealand "delivered" 3.3 Gbit/s to the North Sea, and a gateway's loss cost nothing.

## Decisions

| Question | Chosen | Rejected, and why (not built unless it has numbers) |
|---|---|---|
| Coverage of a bent pipe | An avoidance, per interval of 64 epochs | A per-epoch rule would have needed code in views, terminals, forecast and bounds. Avoidance already makes a predicted setting in all of them |
| Form of a lease | A rate for each named epoch, which never falls | Durations need the node's clock and an ordered stream. Monotonic rates make loss, reordering and replay harmless |
| Enforcement at a node | A limiter that lowers caps before placement | A unit budget per beam is not exact in bits, because modulations differ and grants have a tolerance |
| Renewals of 3 epochs | A quarantine of rates | One-epoch grants wherever the backhaul binds would make every late map cost minimums an epoch, on nearly all nodes |
| Planner's price | Foreign load in the existing row | Two new fields (landed, then removed unused) would have needed edits in the fast path, the allocator and the joint allocator |
| Standby capacity | Leased, and used by best effort meanwhile | Idle standby would cost as much as all minimums, about 10% of the capacity |
| Bits at a dead gateway | The remaining leases carry minimums first, within the epoch | This continues the old rule that any working gateway suffices. Recording routes would add 2 to 3 lost epochs per failure |

## What the search taught

Failing seeds of `fault_search --class backhaul`, in order. The seed ranges differ, and other changes landed in between.

| Step | Failed | Finding |
|---|---|---|
| First run | 42 of 100 | Most were the checker's: rows with `adopted` 0 repeat adopted ones |
| Count adopted rows only | 23 of 150 | Floors started on a share, and the gateway had given the following epochs to others |
| Only floors get the last 2 epochs; a floor needs 6 leased epochs; offered floors rank as minimums | 15 of 150 | A congested host adopts changes from a `no_gateway` map, so a node without leases now skips placement |
| That, and a request for all floors at each unknown gateway | 12 of 150 | |
| Admission control with the limits | 12 of 400 | Floors split in proportion to free capacity oscillated: all nodes chased the same room, and a hold-down of 2 epochs doubled their requests |
| Floors stay where they fit; all 10 epochs are needed where gateways are half full. Hold-down and full requests deleted | 15 of 400 | The oscillation was gone. Waiting floors now exposed shares that carried a minimum by chance |
| No share while a floor waits, unless it already serves; retention needs no secured lease | 14 to 17 of 400 | No measurable gain. Wrong guess: the rest was not the protocol. Each region had admitted the whole pool, 217 Mbit/s on 120 |
| One authority for minimums, and renewals every second epoch | 6 of 400 | |
| Secured leases allow for slow relays; all nodes leave gateways to bent pipes | 6 of 400; 19 of 1,000 fresh | Seed 188 lost its `unserved_minimum` |

None of the 1,000 has an `overcommit`. Of nine traced displacements, eight follow a gateway's failure. Standby capacity is dedicated, so it is partial once minimums fill over half
of the gateways, and the others' leases expire about when the dead one does. The user has a notice and is served again within a second. An exemption for that was
considered and not added. Standby capacity shared between nodes, or a shorter horizon for it in a shortage, could close the gap. Others are shares that carry a new minimum by
chance, and best effort on gateways of some 50 units.

## Traffic

`zanthe-backhaul` with a tenth of the users and capacity, simulated. Delivered share of the bound:

| Version | Share | Availability | Lost-lease restore p99.9 |
|---|---|---|---|
| First | 86.9% | 99.9839% | not measured |
| Floors stay where they fit; no demand margin in a shortage | 86.5% | 99.9898% | 437 ms |
| Smaller headrooms, half the gain of portions, a price at the top of the tolerance; silent gateways secure no floor (seed 3; not measured apart) | 88.9% | 99.9899% | 0 ms, max 737 |

In one epoch of the second version: 2.1% unleased, 2.0% lost to the minimum over three epochs, 2.6% leased and not granted, 3.2% granted to users whose burst had ended, 1.3% rounding to
units. A budget per renewal length would recover the 2.0%, but a share that becomes a floor could then exceed a later epoch. Shared copies get almost no rate while the
backhaul binds, which is why satellite failures cost about 1,100 user-epochs. Link changes rise from 0.35 to 1.15 per user-minute; whether the price earns that was not tested.

## CPU

Real processes at a tenth of the size, on 8 cores of a loaded machine: 4.8 cores without limits, and 7.0 with them, of which access nodes 2.8 and 4.2, gateways 0.8 and 1.35. Both runs with limits were
saturated and invalid (generator lag of 140 ms), and broke deadlines. A node asks 3.2 gateways on average. Renewing every second epoch showed no clear gain there (7.1 to 7.0), so measure it again on an idle machine.
Carrying requests in the time probes would save one gateway's datagrams. Without limits, the new code has 0.07% of the samples of a simulated `demo`.

## The resulting design

### At an access node

The *budget* of a map is the lower of the feeder rate and the sum of the node's leases, in every epoch that the map can renew. Renewals end before an epoch that lacks the rate of the floors.

| Order | Gets the budget |
|---|---|
| 1 | [Floors](floor-table.md#the-resulting-design), by rank across all beams. A higher rank preempts with a notice, as on one beam |
| 2 | One unit for each other link with demand, in turns if need be |
| 3 | Shares, at one level in units for all beams |
| 4 | Shared protection copies, from what shares leave at `copy_level_units` |

A withdrawn rate stays in quarantine like a unit. A floor starts only once the leases cover the next ten epochs; where [room is ample](floor-leases.md), a share stands in for the last two. It gets a notice two maps before a falling budget ends it.
Claim replies tell terminals the rate that floors leave, and its lowest ranks. Leaders get the units that a full backhaul withholds as foreign load, so they see
its price as that of full beams, and move users off it.

### Gateway leases

A gateway is the only writer of its capacity. Each access node that is awake sends its gateways a `CapacityRequest` every one or two epochs, and at once for a new floor.
The answer gives one incarnation of the node a rate for each of the next epochs. A rate that was sent never falls, so loss, reordering and replay are harmless, and no clock of the node matters.

| Order | A gateway leases | Epochs ahead |
|---|---|---|
| 1 | First units | 10 |
| 2 | Minimums by priority. Within one, held floors, then requested ones and copies; of each, those that it already carries first. For its first three epochs, a request [leaves the standby capacity](floor-leases.md#held-and-requested-floors) | 10 |
| 3 | Standby capacity, and one unit per link | 8, or 7 while not all of it fits |
| 4 | Other traffic, in proportion to the weights of the nodes' users. It leaves *headroom*: the floors of the largest node, and 0.5% | 8 |

- **Several gateways.** A bent pipe uses all that it sees. Another node uses its two nearest, in different zones, and asks further ones while those are full. It shifts its other traffic until their levels meet, and leaves floors where they fit.
- **Standby capacity** at its other gateways covers a node's floors at any one zone, or with one zone at any one gateway. Best-effort traffic uses it meanwhile.
- **Failure.** The leases at the remaining gateways carry minimums first, and the excess is dropped. After two silent epochs, or one where room is scarce, the node asks them for all of its demand. No controller takes part.
- **Restart.** A restarted gateway leases no epoch that its previous incarnation can have leased: none for 1.25 to 1.5 s, which includes the errors of both clocks.

[gateway_leases.pml](../specs/gateway_leases.pml) checks that the leases of an epoch fit the gateway across restarts.

### Checks and measures

The checker derives visibility from orbits, and compares grants with feeder rates and recorded leases, and leases with capacities. Each excess is `overcommit`.
Bits beyond the feeder rate or the leases at working gateways are not delivered. If minimums are among them, no grant of that node works in that epoch.
Spare capacity and the traffic bound include the limits. [report.md](../docs/report.md) has the `backhaul` figures, and [monitoring.md](../docs/monitoring.md) the metrics.

### Limits of backhaul

- Between nodes, a higher priority takes a full gateway's capacity after about 1 s, and only at gateways that its node uses. Equal priorities go by arrival, not by rank.
- Traffic changes to a surviving gateway within an epoch. The time that a real router needs for that is not modelled.
- A gateway keeps its capacity, and a satellite its payload, for as long as a state directory lasts. `apply` can add shells with other payloads, and gateways with a capacity if the cluster started with one.
- While minimums fill over half of the gateways, standby capacity is partial. After a gateway's failure, some minimums can then be suspended for up to 1 s although others have room; see [the known failures](../tests/fault_search/known_failures/README.md).
- Inter-satellite links are unlimited.
- A full backhaul leaves no rate for shared protection copies, and triples link changes. Leases cost about 2 cores for 1,200 satellites that all have users.

### Results of the shipped scenarios

| Run | Availability | Share of the traffic bound | Restore after a lost lease, p99.9 |
|---|---|---|---|
| `zanthe-backhaul` with a tenth of the users and capacity, `simulate --seed 3` | 99.9890% in each direction, with one `displaced_minimum` after the loss of the zone | 88.9% | 237 ms; at most 437 ms |
| `bent-pipe`, `run` on 3 cores | 100% | 85.6% | 0 ms |
