# Ten times the size

## Problem

`zanthe-10x.toml` must run in real time on at most 400 cores. Each user sees 120 to 300 satellites there.
[large-runs.md](large-runs.md) has the hardware and the results. Every figure below is from a single run.
Changes between two cluster runs were made together, so their gains were not measured one by one.

## Before the first large run

| Cost | Options | Choice |
|---|---|---|
| A relay path search took 36 ms in every process | A closed formula would drop the mesh. A table from the launcher does not suit a cluster without an end. | No search for a direct feeder link, and at most about 1,500 transit satellites: 2.3 ms, against 1.4 ms at 1,200 satellites |
| Each search scored every beam in view | A random sample per user bounds the search, but links each host and region to all satellites in view. Every such pair exchanges datagrams in every epoch. | A sample from a prefix of one order per region |
| The forecast computed 33 constellations in one call | | One per call at this size; requests wait in a queue |

`zanthe.toml` failed on its first ten machines, with answers after 20 s. The first guess was that requests delayed
Raft's acknowledgements, since the message handler decided them. Deciding them in time slices did not help enough.
The main cause was placement: with five controller hosts, round-robin put all ten leaders on one 4-core machine.
With the placement rotated by region, the slowest answer took 1.4 s.

`zanthe-faults.toml` then ran on those ten machines (60 cores, MTU 1,500, no bundling), at commit 2c5c2ec: availability
99.989%, unplanned restore of minimums p99.9 449 ms and at most 649 ms, 15.7 cores. It had one violation. An idle
user's standby was removed 13 ms after its satellite was cut off, so the terminal saw no drop and got no unit.
The build of run 11, on ten 8-core machines with the large MTU and `--bundle-bytes 1472`, had no violation, 99.991%
and p99.9 403 ms. That run is invalid, because the load generator's p99.9 lag was 31 ms.

## Runs on 400 cores

| Run | Changes before it | Result |
|---|---|---|
| 1 | | Collapse after 3 s. Access nodes sent 153 million datagrams in 25 s, and leaders handed over 70 times per second. |
| 2 | Backoff of map retransmissions; smaller gateway and uplink searches; slower idle renewals; merged foreign tiles; prefix limit | Collapse after 3 s, with 67 million in 16 s. Several machines also started late. |
| 3 | Arrivals over 40 s instead of 10, to separate the burst from the steady load | Collapse at 12 s, with under a third of the users |
| 4 | Unresponsive satellites no longer widen a search. Unused ones had looked responsive, so links spread over all in view. | 58,000 map sessions instead of the 291,000 of run 2, but the same collapse |
| 5 | Bundling; more cores for terminal hosts | 20 million users, no election, machines 25 to 60% busy after the arrivals |
| 6 | Arrivals over 10 s again | Stable through the three kills. 12,000 users never sent a request: the bounded uplink search had kept only cells out of their range. |
| 7 | Two controller machines lose power | Collapse within 8 s. New leaders handed over before they had loaded their users. |
| 8 | Gateways on the terminal hosts' machines | Collapse during the burst |
| 9 | Gateways apart again; backoff on relay paths; minimum tenure | Passed with all faults |
| 10 | Another seed, and other work of that hour, which included deferring standbys during a burst | Collapse when the burst ended |
| 11 | No such deferral in large networks | Passed with all faults. One run does not prove that the deferral was the cause. |

Runs 5 and 6 were not checked.

The mean packet rate did not explain run 4: machines handled 40,000 to 80,000 packets/s, and the tunnel managed about
200,000. But all maps leave within 15 ms of an epoch, and the tunnel queues 1,000 packets. Placing nodes on machines by
geography was rejected, because a footprint is wider than a machine's share and moves. Shared memory instead of the
loopback hop was not tried.

Applying the first version of the limits to every network made 8 more of 3,000 fault search seeds fail, 6 of them
through the uplink search. Most limits therefore apply only to large networks.

## Making the large run repeatable

Seven of those eleven attempts had collapsed. All runs below used 50 machines of 8 cores. A layout counts the machines
with terminal hosts (T), access nodes (A), both (E), gateways (G), controllers (C), controllers and gateways (B), and
one zone's controllers and gateways (Z). Runs 13 to 34 used a build with added counters. *Full* means 130 s with all
faults and a check; the others lasted 22 to 45 s and were judged by their counters only.

| Run | Commit | Layout, change | Result |
|---|---|---|---|
| 12 | before the planner's fast path | 13T 16A 5G 15C 1Z | Collapse at 6 s. The gateway machines' tunnels dropped up to 80,000 packets/s each. |
| 13 | f3b0613 | 32E 17B 1Z | Stable. A stalled machine caused 1.6 million restores/s for 2 s. |
| 14 | same | 14T 18A 17B 1Z | A stall at 15 s kept all T and A machines saturated until the end, at 24 s |
| 15 | same | Idle users' links paced over 20 s | Stable, with the same peak CPU use; not adopted |
| 16, full | f7a5c40 | 32E 17B 1Z, seed 1 | **Failed**: 21,189 violations, 99.82%, lag p99.9 111 ms. The power loss saturated the E machines for 3 s. |
| 17 to 20 | with lazy frames | 34E, then without CPU groups, then with access nodes at nice 5; then 15T 19A | No collapse. Load steps over 20 ms late: about 60, 30, 12 and 0 per second, where 40 are allowed. Up to 100 needless elections per burst. |
| 21, full | 773fec3 | 13T 18A 15B 3C 1Z, seed 2 | **Failed**: 47 `unanswered_request`, with 18 needless elections in the burst; 99.99973% |
| 22, 23 | eaf8e93 | Leaders log long calls; then another disk | Stalls of about 250 ms of CPU time, two thirds in the kernel, on either disk |
| 24, full | c707a37 | 14T 18A 17B 1Z, seed 3 | Passed, 99.99975%, although the lost machines also had gateways |
| 25 to 29 | b1f1e89 | 15T 17A 17B 1Z; see [stress](#stress) | |
| 30 to 34 | 8cbebe3, f80fe83 | Recovery budget; see [stress](#stress) | |
| 35 to 37, full | f80fe83 | 15T 17A 14B 3C 1Z, seeds 11 to 13 | Passed: 99.99975% each, restore of minimums at most 260, 160 and 161 ms, floods answered in 640, 438 and 897 ms, lag p99.9 10 ms |
| 38 to 40, full | 248639c | The same layout on new machines, seeds 21 to 23 | **Failed**: 235, 18 and 172 `slow_restore`; 99.984%, 99.993% and 99.990% |
| 41 to 43, full | 4b06124 | The same seeds on new machines | Passed: at least 99.9996%, restore of minimums at most 170, 369 and 267 ms, 0.38 to 0.39 link changes per user-minute |

In runs 38 to 40, one access-node machine lost 30, 43 and 46% of its CPU time to other guests. In run 38 that began at
40 s, and the terminal-host machines went from 37 to 55% busy. The listed violations of runs 38 and 40 follow the satellite
kill. The recovery budget probably delayed those users; that was not confirmed. In run 39 the empty machine came only after
the end. Both the machines and the code changed before run 41, so the repeat does not show that this weakness is gone.

In runs 12 to 40, a defect dropped the probes for the bundle size. In the four runs that were examined, half of the pairs
of machines did not bundle.

### Ten machines and the curve

| Scenario | Commit | MTU, bundles | Result | Lag p99.9 |
|---|---|---|---|---|
| `zanthe`, 35 s | 4d79b0a | 1,500, none | Passed | 3.9 ms |
| `zanthe-faults`, seed 1 | 4d79b0a | 1,500, none | Passed, 99.9903%; 21,000 packets/s from each A machine | 4.4 ms |
| `zanthe-faults`, seed 1 | 4d79b0a | 1,500, 1,472 bytes | Passed, 99.9909%; 3,000 packets/s | 8.9 ms |
| `zanthe-faults`, seed 11 | f80fe83 | 60,000, probed | Passed, 99.9962% | 4.1 ms |
| `zanthe-faults`, seed 21 | 248639c | 60,000, probed | Passed, 99.9958%; the slowest best-effort restore took 1,083 ms | 8.4 ms |
| Sizes 0.1, 1 and 3 | f80fe83 | 60,000, probed | Passed; 10.4, 4.5 and 4.5 cores per million users | 1.5, 10.2, 6.2 ms |
| Sizes 0.1, 1 and 3 | 248639c | 60,000, probed | No violation. Size 3 is **invalid**: it had terminal hosts on the slow machine. | 2.4, 4.3, 41.9 ms |

At 4b06124 the curve and `zanthe-faults` with both MTUs passed too, with best-effort restores of up to 1,075 ms.
Bundling became the default because it cost no service at
this size, and run 29 collapsed without it. A fixed default size would have lost datagrams behind a firewall or on a
path with a smaller MTU, so each launcher probes.

### Work that grew with the network

| Cost at size 10 | Options | Choice and gain |
|---|---|---|
| Every process held all orbits, cells and tiles | A fork server changes how nodes are named, restarted and upgraded. A shared mapping needs a network without pointers. | Access nodes, 91% of the processes, decode an excerpt. |
| A leader held 33 snapshots of all satellite frames | | Frames on demand. With the excerpt, peak memory fell from 109 GiB (run 16) to 83 GiB (run 21). |
| Leaders and hosts propagate every orbit once per 6.4 s | A coarse index would have to follow orbit updates. | Kept at first: propagation was below 0.25% of the samples of two machines in run 16. [Removed later](locality.md). |
| A launcher placed all users on one thread | A stored network would not help an empty machine. | All cores: a rejoin takes 3 to 4 s instead of 8.7 s. |

Frames on demand caused the needless elections of runs 17 to 23: the search for passes read all 400,000 frames in one
call. The first guesses were slow machines and a blocking history write. The search now screens satellites without frames.

### The dense region

On one machine, with `manaus` alone, two failovers of the 588,000-user region took 1,454 and 1,494 ms. The kernel spent
535 ms of the successor's time on clearing new pages, which the hypervisor must first provide.

| Option | Verdict |
|---|---|
| Split a tile between regions | Not built: two leaders would admit against the same beams, and a tile would no longer name its region |
| Followers keep a loaded planner | Not built: every follower would repeat that work for each admission |
| A resident heap reserve in the replicas of large regions | 561 and 587 ms, and 38 ms of clearing; about 200 MiB per replica of that region |

The first version took the reserve before a `malloc_trim`, which returned it. Run 24 had that defect; its failover took
721 ms only because the successor had led before.

All leaders of one machine have their successors on one other machine. When two neighbouring machines lost power in run
24, one machine loaded about ten regions at once, and the last took 2.2 s. A placement with a stride per region would spread them.
It was not adopted, because it moves the replicas of an existing `up` cluster away from their disks. They were
[spread later](#successors).

### Stress

Runs 25 to 28 killed two B machines' nodes at 16 s, and paused one A machine's nodes for 1 s at 24 s.

| Run | Variant | At 34 s |
|---|---|---|
| 25 | Retries not slowed by the network's size | Saturated, with 0.3 to 0.9 million lost links per second |
| 26 | Unchanged, without CPU groups | Recovered, after 10 s of overload |
| 27 | Neither retries nor idle renewals slowed | Collapsed: 493,000 unserved minimums |
| 28 | Unchanged | Saturated, with hardly any lost links |
| 29 | No bundling and no faults | Collapsed from 8 s |

So the factor for large networks stays. In run 28, 4 to 7 million restores were active at once. Their load made access
nodes skip epochs, and each skipped epoch queued a recovery for all idle users of that node. Such recoveries now have a
budget if the silence began during the congestion. Runs 30 to 34 paused one A machine for 1 s, and another for 0.4 s:

| Run | The budget applies | Overload lasted about |
|---|---|---|
| 31 | Never | 6 s; then over 7 s, until the end |
| 30, 33 | From 500 ms into a congestion | 3 to 5 s |
| 32 | From 200 ms | 3 s |
| 34 | From 240 ms, to idle users only (adopted; other machines) | 2 to 3 s |

The price: on a congested host, idle users of a node that really fails can wait for the timeout of 1.2 s.

## Repeating it with a slow machine and more faults

The restore percentiles above came from one satellite kill, and nothing showed that the failure of runs 38 to 40 was gone.
`zanthe-10x.toml` therefore gained four satellite kills, a leader kill, a pause and a cut. A *slow machine* is an access-node
machine on which a `SCHED_FIFO` load takes 40% of each CPU from 38 to 78 s, in independent bursts of 10 to 90 ms.
*Pauses* stop all nodes of one such machine for 0.4 s at 22 s, and those of another for 1 s at 30 s, in a run of 40 s.
The layout is that of runs 35 to 43. Runs 44 to 48 used a build with added log lines.

| Run | Commit, seed | Faults | Result |
|---|---|---|---|
| 44 | 420ddf4, 41 | Full | No violation, 99.99938%, restore of minimums p99.9 216 ms, 0.38 link changes per user-minute. **Invalid**: see [below](#defects-of-the-measurement) |
| 45 | 420ddf4, 42 | Full, slow machine | No violation, 99.99918%, 665 ms. **Invalid** for the same reason |
| 46 | 420ddf4, 43 | Pauses | **Failed**: 2 `slow_restore`. The first map after a pause removed the standbys of two idle users, who then got no unit. Fixed in 58107f6 |
| 47 | c72d582, 44 | Full | Passed, 99.99929%, 199 ms, 0.26 link changes |
| 48 | c72d582, 45 | Pauses | No violation, restores of up to 1.34 s. **Invalid**: lag p99.9 21.3 ms, with 21% of one T machine's CPU time lost to other guests |
| 49 to 51 | c949485, 51 to 53 | Full | Passed. Restore of minimums p99.9 321, 616 and 419 ms, while one A machine lost 29 to 35% of its CPU time |
| 52 | c949485, 54 | Full, slow machine | Passed, with that contended machine as well |
| 53 | c949485, 55 | Pauses | Passed |
| 54 to 56 | bcfdd5b, 61 to 63 | Full | Passed; 221, 279 and 281 ms |

From run 53 the contended machine swapped roles with a B machine, to tell its effect from a regression after run 47. The first
guess had been that only its own satellites' users restored slowly, but the satellite of the largest storm ran elsewhere. The swap
shortened the restores and lengthened failovers and answers. [large-runs.md](large-runs.md) has both sets.

Why 25 minimums of run 55 lost a third epoch is not known. They were on twelve terminal hosts. The two that were examined had
restored on the same satellite, so one late map would explain them.

The curve and `zanthe-faults` on ten machines also passed at c949485, with seed 51. Sizes 0.1, 1 and 3 used 11.5, 4.3 and 5.4
cores per million users. Size 3 had its access nodes on the contended machine and four others, and 99.992% availability. In `zanthe` the p99.9
restore of minimums was 674 ms, without a contended machine; that was not diagnosed, and seed 61 had 173 ms.
`zanthe-faults` had 99.9958% and 203 ms.

Two runs of `zanthe-faults` on ten machines (c082e9a, MTU 1,500) came first, and kept the promises. Seed 21 repeated the slow
best-effort restores: 37 users waited up to 989 ms when a satellite died with their leader. Seed 31 added a power loss and a
replaced machine.

### Successors

| Option | Verdict |
|---|---|
| A placement stride per region | Moves the replicas of an existing cluster away from their disks |
| A hash of the region picks the first successor | Not built: it is uneven for six leaders, and small networks would lose their nearest successor |
| The order after the first replica rotates every 16 regions | Adopted |

Before, the last region had its final leader 0.9 to 2.4 s after the power loss. With the rotation, the twelve successors were on
six machines, at most three on one, and the slowest failover took 1,030 ms (run 44) and 919 ms (run 47). Other changes of the
same hour also shortened failovers, so the gain of the rotation alone is unknown.

In run 44 `manaus` still had three leaders within 1.5 s. The first guess was a long call in the new leader. The likely cause is
that Raft's messages waited behind lease reports; see [locality.md](locality.md).

### Defects of the measurement

| Defect | Change |
|---|---|
| A power loss removed the rows that name a term's leader, so `failover_ms` had 1 sample instead of about 20 | Such a term ends with the kill of a replica near its last accepted plan |
| An empty machine counted as down since the start. Together with an earlier power loss, the checker excused 615 region-seconds of seed 31 for lack of a quorum. | The other launchers return its last heartbeat |
| The partitioned launcher could not resolve `busiest`, and reported a miss although the satellite was killed | Only the first host and hosts of possible targets report a miss. The fault stayed inside the partition. |

A check takes 150 s or more on 8 cores. Its profile is flat, with no function above 10%, so it was not optimised. A first host
without roles now checks, while the other machines start the next run.

## The simulator

Thread CPU times per 2 ms window, over 4 s of `zanthe.toml` after the burst, gave a critical path of 1.34 s on 32
threads. Serial delivery added 0.53 s. Senders now deliver into locked mailboxes, and controllers and terminal hosts
start first. A lookahead per role was not built: leaders' passes were only 0.52 s of that path.

## Leader placement and large reports

A leader hands over to the follower on the least loaded machine if that machine's CPU use has been lower by 15 points, plus twice the leader's own use, for 7 to 14 s. That time differs between replicas,
so the leaders of a machine leave one by one. Repeated handovers back off. Leases and floors outlast a handover, so no minimum has a gap.

A successor waits up to 1 s for large lease reports, and meanwhile admits nobody. Terminals keep their service with claims.
