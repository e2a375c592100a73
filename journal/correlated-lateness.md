# Late access nodes and correlated failures

## Problem

One slow access-node machine made a satellite kill break the 2 s promise at 20 million users. A 0.4 s pause of all
satellites broke it at 2 million. [design.md](../docs/design.md#cpu-shortage) and
[lateness.md](lateness.md#lateness-and-congestion) have the resulting rules.

## A slow machine

`late_nodes_test.cpp` reproduces it with 35,000 users. The late nodes kept the host congested. The idle users of the killed
satellite exceeded the recovery budget, waited for the 1.2 s timeout, and were then paced twice more.

| Longest stall of a fifth of the satellites | `slow_restore` before, seeds 1 and 2 | After, seeds 1 to 3 | Late maps before and after, seed 1 |
|---|---|---|---|
| 63 ms | 642; 638 | 0 | 868; 313 |
| 153 ms | 1,860; 1,880 | 0 | 1,925; 209 |
| 297 ms | 19,408; 8,272 | 0 | 1,323; 452 |
| 513 ms | 19,709; 19,758 | 0 | 838; 623 |

Lateness per node, the cursor and the advance were measured only together. With the longest stalls, availability fell from
99.33 to 99.15%. The cursor replaced quotas per epoch, slots and their timeout. Longer renewals for a late node were rejected,
because every grant would have to be sent again. The planner does not avoid late nodes.

Defects of the first versions:

- A shrinking advance lowered the due epoch, so a node announced one epoch twice and granted units twice. An overloaded
  real run showed it before the change was published; the simulations had not.
- Early maps let a terminal exceed its link limit.
- An idle user that had recovered during a silence was spared a second recovery at the timeout. That saved about 180,000 of 610,000
  restores in the kill below, but a node can restart and fail again meanwhile.

## Many satellites together

Single simulations of the three cities and 150,000 town users. Each row includes those above, and other work of that hour.

| `slow_restore` | All paused 1 s | 30% paused 1 s | 30% killed | 30% cut |
|---|---|---|---|---|
| Before | 52,893 | 12,123 | 58,950 | 70,758 |
| Cursor | 0 | 0 | 336 | 5,142 |
| A new link is tried at once | | 0 | 332 | 3,626 |
| First requests need no token; accepted ones are not repeated | | 0 | 44 | 738 |
| Other work only | | | 441 | 967 |
| Minimums report a silent link although they can restore | | | 0 | 2 |
| The second recovery; batching for late nodes | | | 1 | 7 |

Until the minimums reported, their restored floors filled one beam for 1.2 s, and it had no turn for idle users.

On real processes, on an idle 32-core AMD EPYC virtual machine:

| Scenario | Commit, seeds | `slow_restore` | Generator lag p99.9, ms (limit 20) |
|---|---|---|---|
| `zanthe` with a 0.4 s pause of all satellites | a394678, 12 | 0 | 13.4 |
| `correlated-failures` | c082e9a (before), 11* | 122,161, and 7 `unserved_minimum` | 39.6 |
| `correlated-failures` | a394678, 11 and 13 | 242; 357 | 19.4; 17.7 |
| `correlated-failures` | 58107f6, 11* to 13 | 34; 1,993; 89 | 28.1; 22.6; 20.6 |
| `correlated-failures` | With repeated turns, 11* to 13 | 19; 48; 137 | 34.7; 21.9; 21.2 |

In the starred runs, the virtual machine waited over 80 s for its host's CPUs. The listed violations all follow the kill. In
each of three that were traced at 58107f6, a late map had voided the user's turn on a full beam, and the next came 0.5 to 1.1 s later.
A repeated restore of an idle user therefore now queues with the new leases, and hosts report a late map at once.
The evidence is mixed. In the simulated kill with two late maps, violations fell from 31 to 1, but waits over 1.7 s rose from 32
to 1,401. The scenario still fails: one beam gives about 1,250 turns per epoch, and its users get another link too late.

A recovery costs about 12 µs of CPU time, of which hosts use two thirds. The profile is flat: the largest entry, 12% of a
host's time, is the lookup of cached signals. Recovering in the order of users hardly lowered that cost.

## The margin of `CpuShortageTest`

Seeds of 60 that meet the bounds of the access-node case, by the cost of a datagram. The test has 3 ms.

| Change | 3 ms | 3.5 ms |
|---|---|---|
| None | 56 | 20 |
| Plans once per epoch, only to nodes that acknowledge late | 57 | 32 |
| Plans once per epoch, from 8 unacknowledged passes | 58 | 41 |
| That, and uplinks once per epoch | 59 | 41 |
| Both, one path to late nodes, and no replies from a backlog (chosen) | 60 | 44 |

The first guess was the uplinks. A count by message type showed a tiny plan every 10 ms to each node, most on two paths.
