# Work that grew with the network, and the densest tile

## Problem

No node's work may grow with the whole network, and a place with a million users must not miss epochs. `zanthe-10x` cannot
show the first: each node's own sky grows there too. Its densest tile has 588,000 users.
[large-runs.md](large-runs.md#a-growing-network) has the hardware and the later figures.

## Distant satellites and cells

`benchmarks/measure_locality.py 0 10 40` ran three times on each commit, alternately. Cells are medians for 600, 12,600 and
48,600 satellites. The later commit also has other protocol changes. The changes below were measured together.

| Measure | ecd69f8 | 4ab5434 | Range at size 40, before; after |
|---|---|---|---|
| Leader, CPU ms/s | 18.5, 22.3, 27.0 | 18.9, 22.9, 19.7 | 26.1 to 29.0; 18.9 to 19.7 |
| Leader, MiB | 8.3, 72.0, 254.8 | 6.0, 17.6, 44.5 | 254.8; 44.5 to 45.0 |
| Leader, start-up CPU ms | 87, 283, 564 | 86, 232, 456 | 558 to 1,147; 352 to 459 |
| Terminal host, CPU ms/s | 13.1, 11.8, 11.4 | 13.1, 12.9, 12.5 | 11.3 to 12.7; 11.8 to 12.6 |
| Terminal host, MiB | 7.4, 14.6, 34.4 | 6.8, 10.2, 19.5 | 33.8 to 37.0; 19.3 to 20.0 |
| Terminal host, start-up CPU ms | 33, 109, 299 | 30, 36, 57 | 296 to 503; 52 to 57 |

Followers and gateways did not change. The leader's 4 ms/s more at size 10 are unexplained. In one pair of runs it sent and
received as many datagrams as at size 0. The three sizes ran at once, on different CPUs.

| Cost | Change |
|---|---|
| Two ledger entries per beam in each of 33 samples | A sample numbers satellites in order of first use, and its ledgers grow on demand |
| Every orbit propagated once per 6.4 s | `SatelliteIndex` skips a satellite until its footprint can have arrived at 16 km/s |
| A scan of all access nodes per epoch, to open sessions | The planner keeps the set of needed nodes |
| All cells indexed by each new leader, and scanned per tile | `CellIndex`, filled per tile group on demand |
| A terminal host's state for every access node | Allocated at first use |
| A terminal host parsed all orbits a second time, from JSON | `cluster/world.bin` has none |

The first five left the simulated histories byte-identical, for `demo.toml` and for 200,000 users under 6,000 satellites.

| Rejected | Reason |
|---|---|
| A queue of wake-up times instead of the distance test | It depends on the set of tiles, which moving users change, and must learn of orbit updates made in place. Not built. |
| The same index for the forecast | Samples are 203 s apart, in which the bound moves 3,200 km. Propagating on demand within a request has [caused elections](scaling.md#work-that-grew-with-the-network). Not built. |
| Excluding shells by inclination | It helps only regions beyond a shell's latitudes, such as the benchmark's. Not built. |
| An excerpt of the orbits for gateways and controllers | Any satellite can fail over to any gateway, and a region under a shell sees all of its planes within a day. Not built. |
| Ranking only 8 gateways per new session | 6 instead of 22 µs with 400 gateways, or about 10 ms per failover; not worth a further state |

## Region sizes

Weights by demand or tile count were not added. Leaders' CPU time varied by a factor of only 1.4 in one run of `zanthe`.
The partition is recomputed from the scenario, so any change of it would also move tiles away from stored ledgers.

## A million users in one tile

No run broke a promise. The first two were invalid by lag, on a busy machine, and had 14 and 3 missed epochs and failovers of
824 and 1,041 ms. Timing each call of the controllers found the first two causes below; a run of `zanthe-10x` showed the third.

### Snapshots

Encoding a snapshot took 66 to 75 ms of CPU time at about 550,000 users, and the leader missed that epoch. The ledger now
encodes 512 entries per event, and appends those that change meanwhile. Keeping every entry encoded was rejected, because
it costs 30 bytes per user in each replica. None of the next six runs missed an epoch during the arrivals.

### A late periodic pass

`TimerGate` takes a long call for a stall, and then gives waiting messages precedence for as long again. After an extra
pass of 38 ms, the periodic one started 50 ms late. Extra passes and the adoption of leases now get half of the remaining time.
Exempting a leader's own calls in the gate was rejected: it would slow the reading of leases during a failover.

| Idle machine, alternating, seeds 11 to 13 | 6e2f39e | With this change |
|---|---|---|
| Missed epochs | 0, 1, 0 | 0, 0, 0 |
| Failover, ms | 611, 720, 750 | 739, 599, 705 |
| Slowest answer to a repeated request, ms | 875, 611, 747 | 684, 893, 1,012 |

That miss started 41 ms late, as predicted. One miss in three runs does not prove the gain; `PassScheduleTest` checks the bound.

### Raft messages behind lease reports

After a power loss in `zanthe-10x`, `manaus` had three leaders in 1.5 s. The first guess was a step without time slices, but
the new leader's calls all took under 60 ms. Its input delay reached 560 ms instead, which exceeds the quorum check's 400 ms.

Judging the quorum by input time would have covered that timeout only. A controller now takes the messages of controllers and
gateways first, which also covers votes and gateway probes. For the test, the controllers were stopped for 3 ms of every 6 ms,
for 5 s after the leader's kill, on a busy machine.

| Alternating runs | Before | After |
|---|---|---|
| Final term; the first successor has 8 | 23, 8, 38 | 8, 8, 8 |
| From the first to the last leader that loaded the users | 2.7, 0, 4.4 s | 0, 0, 0 s |
| From the kill to the first accepted plan | 1.16, 1.05, 1.05 s | 1.05, 1.36, 2.06 s |

### Other runs

These ran on a busy machine. The first two are invalid by lag.

| Run | Result |
|---|---|
| Five leader kills: two with the busiest satellite, one with all users asking again | Failovers up to 1,044 ms, answers within 2.3 s, restores within 161 and 561 ms, 1 missed epoch |
| The plain scenario at 89c6ccc, seed 14 | 99.988%, failover 734 ms, restores within 214 and 514 ms, 1 missed epoch |
| The same, seed 15 | 99.991%, failover 734 ms, restores within 170 and 270 ms, no missed epoch |

The profile of a failover is flat: no function has over 6%. Most of the 2.3 million leases are idle users' standbys, so reading
those last is the next step. It needs a change of the plan digest, and was not built.

### Missed epochs at ten times the size

A run of `zanthe-10x` at 420ddf4 missed two epochs after the warm-up, within 4 s of the power loss. Both passes started on time
and took 69 and 85 ms, although planning stops after 20 ms. They probably waited for a CPU; their CPU time was not recorded.
It also missed 71 during the warm-up, which reports do not count.

## What still grows with the network

| Node | Cost |
|---|---|
| Controller, gateway, terminal host | 190 bytes per satellite; 280 in a terminal host and 850 in a leader |
| New leader | 33 propagations per satellite |
| Leader, terminal host | A distance test per satellite every 6.4 s, for each 1,600 km sector with users |
| Controller | 8 bytes per 256 users, in each table of users |
| Leader, access node | The distance to every gateway, for each session |
| Terminal host | A moving vehicle's distance to every cell |

## Thresholds for large networks

| Condition | Behaviour |
|---|---|
| Over 72 beams in view | The planner compares 12 satellites, drawn from the region's own order of preference, unless fewer than three are usable. |
| Over 64 access nodes in view | A terminal host compares 32 of them for its uplink. |
| Over 64 satellites in view on average | The capacity forecast merges other regions' light tiles into blocks of 200 km, and adds no local samples. |
| Over 1,500 satellites | About 1,500 of them carry [transit traffic](resource-model.md#relay-delay). |
| From 3,000 satellites | Idle renewals, and retransmissions, fences, Hellos and gateway searches that keep failing, are slowed by a factor of one per 1,500 satellites, up to 8. |
| Over 16 regions | The [order of successors](resource-model.md#placement-of-replicas) differs between regions, so several machines take over the leaders of a failed one. |
| A leader with 100 sessions or more | It does not transfer its leadership because of unserved access nodes in its first 10 s, or 3 s if none replies. |
| A region with over 245,000 subscribers | Each replica keeps 600 bytes of resident heap per further subscriber, so that page faults do not delay a failover. |
