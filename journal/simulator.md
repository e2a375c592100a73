# One fault model, a parallel simulator and a seeded search

## Problem

Faults must mean the same on real processes and in virtual time. The simulator must give one history per
seed, keep up with real time on 2 million users, and be cheap enough on tiny networks for 100,000 seeds.

## Decisions

The rejected options were rejected by reasoning. None was built, so they have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a node learns its impairments | One message with its whole state | Add and remove commands: a restarted node would need them replayed, and each runtime would resolve overlaps itself |
| Who enforces a cut | The target alone, on sending and on arrival | Senders: isolating one satellite would need a message to every process |
| Delay through a gateway | The source draws delay and loss for the whole path; forwarding takes 2 ms | A draw per hop: loss would apply twice, and the sum of two uniform delays is not uniform |
| Old disks and replays, whose target is unknown until the fault starts | Copy or capture on every node that the selector can name | Resolving early: `leader:` would name the wrong replica after a failover |
| Parallelism | Conservative 2 ms windows with one task per node | One event queue is serial. Optimistic execution needs state machines that roll back. |
| Crashes in the search | One forked process per seed | Threads: a failed assertion would end the search |
| Replaying a seed | The generator emits scenario TOML | Building the structure directly: `simulate` could not replay it, and nobody could edit it |

The delay rule has a side effect. A datagram reaches the gateway 2 ms before its destination in both directions,
so a gateway kill loses nearly all datagrams in flight on its paths. That is harsher than reality.

## Measurements

Single runs on a shared 32-core machine with load averages of 30 to 70. None was repeated on an idle machine.

| Run | Result |
|---|---|
| `zanthe.toml`, 80 s, 32 threads | 73.9 s to simulate: 14.5 s up to second 10, with 2 million admissions, then 8 to 9 s per 10 s. With loading and the check: 85 s, 819 core-seconds, 4.1 GiB. |
| Its first 30 s, 32 and 16 threads | Equal MD5 sums of the history |
| `demo.toml`, 60 s, 4 threads | 3.5 s |
| Search, seeds 1 to 3,000 | 0.092 core-seconds per seed; 15 simulated hours; 13,652 faults |

At full size the simulator's own six most expensive functions have 3% of the profile samples, yet only about 10
cores are busy. Competing load explains a part. The untested hypothesis for the rest is that a window lasts as long as
its slowest node, such as a leader's planning pass. A lookahead per pair of roles would let that pass overlap
later windows.

In the search, partitioning all tiles into regions is among the largest costs: parsing and building the
network took 22 ms per seed.

## First search results

The first build with all roles failed 192 of those 3,000 seeds. None had a crash, a double grant, a stale term or a
version regression. A seed can be in several classes.

| Class | Seeds |
|---|---|
| `slow_restore` | 163 |
| `unserved_minimum` | 44 |
| Unserved 6 s after healing | 16 |
| `lost_admission` | 11 |
| `unanswered_request` | 2 |

## The resulting design

### Model

| Part | Behaviour |
|---|---|
| Time | Nodes start at -2 s. Computation takes virtual time only if [work is charged](cost-model.md#cpu-time). Otherwise planning times, missed epochs, generator lag and CPU figures are 0. |
| Network | As in [faults.md](../docs/faults.md). Datagrams are not authenticated, so every duplicate and replay reaches the state machine. |
| Disk | A sync takes 1 ms, and writes submitted during it share the next. A kill keeps a random prefix of the sync in progress; an append at its end can be truncated or padded with zeros. |
| Pause | The node queues 1,024 datagrams and drops the rest. |
| Node failure | An exception, an oversized datagram or a timer that stays due ends the node and makes the run invalid. |

Every hop takes at least 2 ms, so the nodes with events in one 2 ms window run in parallel. Every window waits for
its slowest thread, so use fewer `--threads` on a busy machine.

### Overlapping faults

Overlapping kills and pauses of one node last until the last one ends, and each kill applies its `disk` at its end. Clock steps add. The longest sync time,
the lowest CPU share and the latest delivery apply. A fault on a dead node applies from its restart, except that a `replay` delivers nothing.
Faults with the same `at_s` all resolve before any takes effect. With `n` targets, target `i` starts `spread_s * i / n` late, in the order controllers, satellites, cells,
gateways, registry replicas, API agents. A cut between any two of an access node, its gateway and the controller drops their datagram. Without a leader, `leader:` selects
the live replica that led last. A machine that is down delays the resolution of such a selector by 1 s.
