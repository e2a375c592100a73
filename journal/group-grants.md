# Recovery work after many nodes fail together

## Problem

A pause of all satellites for 0.4 s saturated the machine for up to 5 s, and `correlated-failures` had up to 290,000 `slow_restore`.

Most figures here are from a geographic part of that scenario on real processes: the towns between 90 and 30 degrees west and 100,000 users in Iquitos, 415,000 in all, on 6 cores.
That keeps the users per beam and per host. The cost of the pause is the CPU time of the 5 s after it, less the rate before it, from `perf`. Other jobs loaded the machine, and each row is one run.

| Program, each with those above | Core-seconds: hosts; access nodes; gateways | `slow_restore` | Longest best-effort restore |
|---|---|---|---|
| Before, two runs | 8.6, 6.3; 6.3, 4.4; 0.8, 1.0 | 142, with the other three faults; 8 | 1.5; 1.7 s |
| A map ends the recovery | 5.0; 3.4; 0.9 | 1,449 | 0.8 s |
| No survey of silent nodes | 4.8; 3.3; 0.9 | 2 | 0.7 s |
| A node's own stall is no relay loss | 3.7; 1.8; 0.2 | 0 | 0.8 s |
| Group grants | 2.9; 1.3; 0.4 | 0, with the other three faults | 0.9 s |

## Why the machine stayed saturated

Idle users got a recovery unit every 0.8 s, again and again. The first guess was new silences, but a log showed none after the first second.
Only a review ended a recovery, and only while the unit lasted. A host that is behind its input reviews for 2 ms in 20, so the review came after the unit's 6 epochs, found no
grant, and claimed again. Those claims kept the host behind. Now the map that ends the unit also ends the recovery.

The same log showed a second wave: 143 sessions announced `gateway_overdue` after the pause, which recovered a quarter of all links again. The overdue round of probes and the next regular one
were as little as a few milliseconds apart, and each counted as a silent epoch. Replies that had waited in the paused node's queue counted as delayed, so every node also sent 8 probes per epoch for 10 s.
A round now counts only 85 ms after the last one that did, and round trips exclude the node's input delay.

## Group grants

An idle user's claim costs a survey, three reviews, a share in the access node's placement and two map rows. The user needs none of that state, only one unit that works.

| Option | Result |
|---|---|
| The node gives all standbys a unit by a fixed rule, unasked | Not built. A standby has no beam, and the node knows no position, so the unit would have to be free on all 16 beams |
| Hosts request a count, and assign the units | Not built. The map would no longer say who holds a unit |
| A group holds its units for 6 epochs, like a claim | Not built. Floors would wait for its quarantine |
| Ranges of users in the history | Not built. A turn costs one row, two per recovery, as a claim did. Both checkers therefore verify turns unchanged |
| Hosts list users by beam, and maps echo the list with a first unit (chosen) | Each user gets a unit that placement has left free, for one epoch, and another 4 epochs later |

Turns are exclusive by construction: they are the free ranges of the beam after placement, and the next placement is for the next epoch. A map never names a link twice, so a version keeps one content.
Shares make room, by at most half of the units outside floors. Claims remain for the first 512 users, for users without a running link, and wherever no turn has worked within 300 or 600 ms.
The slow cursor is unchanged, so no deadline became longer.

## What remains

A part around Kisangani, with 340,000 users on 5 cores, is harder: a quarter of its users lose both links in the kill, and each then needs a survey and a token.

Generator lag is a wait for a CPU, not a long call. At full size, 78 to 81% of the time in gaps of over 25 ms between a host's timer calls was spent in the run queue, and 16% on the CPU.

| Scheduling, one run each | Lag p99.9, ms | `slow_restore` | Other violations |
|---|---|---|---|
| As it is | 73 | 37,404 | 1,265 `unadopted_claim` |
| Hosts at niceness -10 | 39 | 3,890 | 186 `displaced_minimum`, 3,633 `unadopted_claim` |
| Hosts alone on 2 of the 5 CPUs | 41 | 47,946 | None |

Neither makes the run valid, and the first takes the CPU from the maps of minimums, so neither was kept.

The host also gives recoveries a queue ahead of other deadlines, and a node keeps a beam's reservation until the last repeat. Together they took that part from 37,404 to 22,234 `slow_restore`,
in one run each, which is within the noise. They were not measured apart.

## Full size

`correlated-failures`, cut to 66 s, on an idle 32-core machine. One run each; every run is invalid by lag.

| Program | CPUs; seed | `slow_restore`; `unadopted_claim`; `displaced_minimum` | Longest restore: minimum; best effort | Lag p99.9 |
|---|---|---|---|---|
| 701d347 | 24; 9301 | 291,455; 4,735; 10 | 1.2; 4.3 s | 69 ms |
| The first four changes | 24; 9301 | 38,446; 71; 2 | 1.1; 13.2 s | 56 ms |
| All of the above, and the larger budget of stall recoveries | 24; 9301 | 19,491; 2,169; 40 | 1.1; 3.0 s | 64 ms |
| | 32; 9302 | 0; 5; 2 | 0.9; 1.9 s | 34 ms |
| Recoveries survey two nodes first (not kept) | 24; 9301 | 60,538; 971; 44 | 1.2; 3.5 s | 57 ms |
| | 32; 9302 | 2,056; 0; 191 | 0.9; 2.0 s | 29 ms |

The scenario still fails. Every listed `slow_restore` is a user in Kisangani who lost a link to one satellite, access node 60. That suggests the city's few busy processes as the limit, but it was not traced.
The profile of the hosts is flat, except that 25 to 30% is the signal of a tile, mostly in cache misses. Access nodes spend 8% in iterating a tree, probably the ranks for each answer to a query.

## Invalid runs of other scenarios

The queues of the terminal host were suspected of a generator lag of 21 to 53 ms. Shortened runs on the idle machine did not confirm that.

| Scenario; seed | Lag p99.9 at 701d347; with the first four changes | Cores | Violations |
|---|---|---|---|
| `zanthe-faults`, 70 s; 9205 | 5.3; 6.3 ms | 11.3; 12.2 | 0; 0 |
| `double-grant`, 50 s; 9204 | 13.9; 16.1 ms | 21.4; 23.8 | 0; 0 |

In `double-grant`, 10% of the long gaps is the host's own CPU time and 58% the run queue. Its lag follows the load of the machine, so only less work in all roles lowers it.

## The resulting design

### Turns

[mass-recovery.md](mass-recovery.md) has the later rules for who requests turns, and when.

After many nodes fail together, a host lists its idle users by beam in a `GroupRequest`. Each listed standby gets two *turns*, 4 epochs apart: one unit
at CQI 1 for one epoch. One row of the map names up to 128 users and a first unit; the user at index i has that unit plus i. Turns take units that
the map leaves free, and shares yield at most half of those outside floors. A turn changes no link, and is an ordinary grant with the origin `restore` in the history.
A node with a feeder or gateway limit gives no turns, so its idle users claim 300 ms later.
