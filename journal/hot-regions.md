# Hot regions and leader placement

## Problem

On a loaded machine, a burst of a million requests collapsed its leader: it received 385,000 datagrams for about 27,000 of first
requests, and sent 2.5 million `commit_timeout` refusals. A successor loaded a million users for 450 ms. The profile was flat, with
the kernel at 26% and no function above 4%.

## Options

| Option | Verdict |
|---|---|
| Receipts postpone repeats by the leader's backlog of requests | Kept. It reverses part of [overdue-requests.md](overdue-requests.md), but never delays the overdue transmission. A lost answer waits longer: the slowest of a million repeated requests took 1.98 s instead of 1.22 s, so the estimate was halved |
| Using `backlog_ms` for that | Rejected: it includes reviews, and a leader with an incomplete ledger discards requests |
| The forecast and bursts of sends on their own threads | Kept. The simulator runs the same tasks inline |
| A bound on the entries that Raft applies per event | Rejected: a confirmed leader must have applied all committed entries. Proposals are flushed at 4,096 instead |
| Followers keep a loaded planner | Kept from 250,000 subscribers. For all regions it would cost 1.6 GB in `zanthe` |
| Deferring idle users' links during a burst | Not built: it raises the rate at the risk of `lost_admission` |
| Waiting for large lease reports | Kept, for at most 1 s. Without a bound, a starved leader settled for 4.6 s |
| A window that grows to 1,024 segments for those reports | Rejected (commit db8a847): the read-back took as long, so the leader's thread limits it |

## Measurements

Idle machines with 32 cores, whose memory had been touched once. The changes within a column were not measured one by one.
The first two columns alternated, with `perf` running during the bursts.

| Measure | 1433075 | Threads, repeats, warm followers | Also waiting for reports | Also the growing window |
|---|---|---|---|---|
| Admissions, thousands per second, seeds 101 to 103 | 114, 111, 129 | 205, 211, 311 | | 250, 264, 205 |
| The same from 5 to 95% | 153, 125, 167 | 251, 280, 378 | | 333, 360, 388 |
| Datagrams received, thousands | 268, 351, 269 | 110, 105, 96 | | |
| `million-user-tile`: failover, ms | 714 | 524 | | |
| `hot-region`: slowest failover, ms | 802 | 580 | 583, 546 | 619, 582, 544 |
| Slowest answer, s | 4.5 | 3.6 | 3.0, 2.7 | 3.5, 3.1, 2.5 |
| `unadopted_claim` | 10,017 | 1,400 | 2, 0 | 290, 46, 0 |

The last access nodes get their first plan 1.1 to 1.7 s after the fault. Claims that follow a large report are therefore now adopted with it,
which came after these runs. With a load average above 30 from other jobs, a shortened `hot-region` broke three promises.

Three further runs had that change, the interference model and service classes. All failed, with up to 16,014 `slow_restore` and 1,136 `unadopted_claim`.
Terminal hosts used 4.5 to 4.9 cores instead of 2.9, and access nodes 3.2 to 3.4 instead of 2.6. The causes were not separated.

The event loop still takes about 3 µs per admission. The next step would be to divide the ledger and the planner between threads.

## The failover of 844 ms

`zanthe-faults` with the same seed gave at most 561 ms at 1433075, and 559 ms with these changes. Over 120 simulated failovers, the
median and maximum were 469 and 649 ms at a14b530, 469 and 683 ms at 1433075, and 472 and 656 ms now. No regression of the protocol was found.
The slow run's logs are gone, so a stall of that machine is only a guess. Vote requests did wait for the construction of the planner, and now leave before it.

## Admission after a mass release

Ledgers regained released quota only in a paced rebuild of all samples. A refusal now starts an urgent rebuild if a tenth of the nearby quota is released.
Each wave below made 40,000 requests for 2 Mbit/s within 2 s, the second in the tiles between those of the first.

| Radius | First wave | Second wave, before | Now |
|---|---|---|---|
| 60 km | 1,651 | 1,667 | 1,681 |
| 300 km | 3,606 | 432 | 3,406 |
| 900 km | 16,478 | 61 | 16,124 |

## Leader placement

A central placer would need its own failover, so each leader compares machine loads with its followers. Timer lateness was not used, because a hot
leader causes it itself. In one run of four launchers on separate CPUs, busy loops took three of one launcher's four CPUs. Its three leaders left
within 7 s of each other, no other leader moved, and availability was 100%.

## A second round

A profile of the leader in `admission-burst`, on 8 saturated cores: 5.6 s for 886,000 admissions, and no function above 4%.

| Part | Share |
|---|---|
| The controller's own tables, mostly cache misses | 31% |
| The planner | 18% |
| `malloc` and copies | 14% |
| Encryption, cell lookups and other libraries | 13% |
| Encoding and decoding rows | 11% |
| The kernel and the transport, for 260,000 datagrams each way | 11% |

Lookups of loads, waiters and proposals are now prefetched, also across tiles. Downlinks reuse their buffers, and a burst [writes no snapshot](holds-at-scale.md). These were measured only together, and with the other changes since 28c99c20.
Alternating runs on 32 idle cores, seeds 101 to 103:

| Thousand admissions per second, from 5 to 95% of the answers | Runs | Last answer, s |
|---|---|---|
| 28c99c20 | 211, 151, 226 | 5.7, 7.5, 5.5 |
| Now | 265, 266, 266 | 4.8 in the one run that shows it |

**The target of 500,000 is missed.** The new rate is too even for a limit of CPU time. It fits Raft's 128 datagrams per call, of 29 rows each, if the busy leader calls it every 14 ms instead of 4.
A late call may now send up to four bursts. That was written after these runs, and is **not measured**; it should be the next measurement.

Intake, ledger and planner stay on one thread. Every admission step reads the planner, and by this profile, moving the encoding of answers and the decoding of requests to other threads would gain about 11%.
Regions that share a tile by ranges of users would scale, but change how terminals, transfers and the checker find a region. Neither was built.

`hot-region` failed both of two fresh seeds, 30101 and 30103, with 93,653 and 58,006 `slow_restore`, 38,720 and 12,894 `unadopted_claim`, and 12 and 0 `displaced_minimum`. That is worse than the runs above, and was not bisected.
The examples of the first two kinds follow the loss of the leader with five satellites; those of `slow_restore` are idle users, whom only a plan restores. Successors read their leases 1.1 to 1.4 s after their votes began, which leaves under 0.6 s for the plans.
Terminal hosts used 5.8 to 6.4 cores. The read-back is the next thing to shorten, for example by followers that already hold the leases.

## A third round: the loss of the leader with five satellites

The guess above, that idle users wait for a plan, was wrong. The two counters have separate causes.

### `unadopted_claim`: the leader's input queue

A simulation of the fault alone (the crowd at 13 s, the fault at 22 s, charged work) had 2,903 of them. The new leader's input delay grew to 1 s and more, because a million users' reports
and repeated requests shared one queue with the lease reports. Each window of a report took one such delay, so a node with 70,000 leases needed 3.4 s, and its claims came after it.

| Change, each with those above; controllers, hosts and satellites have 60, 45 and 50% of a core | `unadopted_claim`, one run each |
|---|---|
| None | 12,171 |
| Standbys without terms are listed as differences of user identifiers, in under a fourth of the segments | 1,018 |
| A controller handles all other messages of access nodes before uplinks | 1 |

The victims of the kills differ between runs. Followers that hold the leases were not built: that would replicate every plan, to save what the first change saves.

With the whole timeline and controllers at 60%, the crowd collapsed the leader before that fault: 500,000 requests, each repeated every 300 ms, raised its input delay to 10 s, and no receipt came in time to postpone them.
Hosts now repeat at twice the measured delay of receipts. Together with the order of input, the delay stayed under 4.9 s, and the slowest answer took 7.7 instead of 14.8 s.
**That leader still decides almost none of the crowd**: 202,000 `unanswered_request` against 156,000, now for 20 s of only `commit_timeout`.

### `slow_restore`: the hosts' reviews

The simulator had none, because it charges a recovery's review 1 to 9 µs, and that review really takes 5 to 60 µs under 120 satellites. A real run on 16 contended cores had 113,646, with the changes above.
One host's 6,500 lost links ended over 4 s, because only a terminal's review finds its lost link, and a host that is behind its input reviews for 2 ms in 22. That host made no group request:
the five kills were 100 ms apart in all, so they did not count as one silence.

- Once reviews are 100 ms late, the recovery cursor takes over the users that no review has reached. Idle ones then get turns, and the later review starts no second recovery.
- A best-effort survey covers 12 beams, which differ between hosts, and all only if none of those has spare units. Before, each queried 120 satellites.

With two simulated hosts at 8 and 20% of a core, `slow_restore` fell from 7,450 to 348. That does not isolate these changes: the radio became faster meanwhile, and the kills took 111,000 links instead of 302,000.

### Full size

Alternating runs on 32 idle cores, seeds 50101 to 50103. The later commit also has other changes, among them the faster radio of terminal hosts.

| Measure | c8d99eb3 | 3b5845fa |
|---|---|---|
| `slow_restore` | 18,206; 23,084; 56,659 | 10,770; 22,504; 241 |
| `unadopted_claim` | 5,344; 2,715; 18,482 | 842; 1,029; 0 |
| Other violations | None; 2 `displaced_minimum`; 832 `unanswered_request` | None |
| Slowest failover, ms | 621; 606; 618 | 589; 512; 574 |
| Longest restore of a minimum, ms | 652; 1,249; 751 | 1,149; 650; 748 |
| Slowest answer, s | 4.3; 3.5; 5.6 | 3.6; 4.2; 4.3 |
| Generator lag p99.9, ms; a run is valid up to 20 | 25.9; 23.5; 34.5 | 19.7; 17.6; 13.2 |
| `admission-burst`, thousands per second from 5 to 95% | 266; 221; 283 | 254; 271; 232 |

**`hot-region` still fails all three seeds**, and with that spread the gain in `slow_restore` is not established. The first example of each run is an idle user whose grant came after 2.15 to 2.35 s.
The histories were not kept. In the starved simulation, such users' two turns were granted but did not work, since most of that host's maps with turns came late; their claims then waited for a review.
Successors still need up to 1.2 s to read their leases. Raft's four bursts per late call, which both commits have, did not raise the rate of admissions.

The next steps would be a trace of one host in a real run, a charge for surveys in the simulator's cost model, and a limit on the standbys per satellite: the busiest held 163,000 links.

### Late maps and storms

In one starved simulation, three satellites with about 100,000 links each stalled for one placement of over 240 ms, and hosts dropped 140,000 links. That ended by itself within a second.
The ships above, with a tenth of their satellites at 0.3% of a core, had 328 such drops. No simulation showed a storm of restores that sustained itself, so the 34 million restores of the 400-core run remain unexplained.
