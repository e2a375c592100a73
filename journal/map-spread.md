# Spreading the work of access nodes over the epoch

## Problem

`zanthe-faults` had a mean load of 9 cores, and needed 16. All 1,327 access nodes sent their maps between 55 and 70 ms of an epoch, and [waited for a CPU](where-the-time-goes.md) 5.5 times as long as they ran.
The 60% of the nodes with the fewest links hold 2% of the links, and take 32% of that role's CPU time.

A late map is better: it contains more plans and claims. An earlier one adds its advance to their mean latency.

## Options

| Option | Result |
|---|---|
| A wider window for every node, always | Not built. An idle machine would pay for it: 25 ms of latency [cost 0.5% of the traffic](edge-cpu.md#changes) |
| An early map, and a second one if a claim follows | Not built. Two maps of one epoch must not grant a unit twice, and most nodes get a plan in every epoch |
| Only the existing advance, from a lower threshold | Not built. All nodes would move by the same time, and so still work together |
| **A node that waits for a CPU moves to a time of its own** | Chosen |

## The design

`MapSpread` keeps the mean delay of the node's map timer. Each sample is clipped to twice the limit, so a pause moves no node. The limit is 1.5 ms, plus 0.5 µs for each link, so nodes with few users move first.
Above it, the node advances by a fraction of 67 ms that follows from its identifier. It returns by 1 ms per epoch after 5 s below a quarter of the limit. A node with a contended beam does not move.

Hosts need no new field. They already follow each node's arrival times, and each map states its lead, from which they [date their claims](bugs/claim-after-an-early-map.md).
A moved node skips an epoch after the same delay as any other, because hosts detect a pause of 200 ms by that.

Smaller changes belong to it:

- All nodes reviewed their gateways in the same epoch, every 5 s. A review triples the probes, and the first probe of a distant gateway computes the relay paths for the injected delay. Lags of hosts above 13 ms clustered at that period. Each node now has its own epoch.
- During a shortage, every node polled its socket twice per epoch. One without urgent messages now sleeps until its next maps. Polls fell from 125,000 to 41,000 in a pair of runs, but all wake-ups by only 2%, because most nodes there have many users.
- The launcher queried all hosts at once for each progress line, and each then visited all of its terminals: 80 ms of CPU time in one step with 2 million users. It now queries them in turn. Its gain was not measured.
- A gateway whose wake-ups are 0.8 ms late on average handles datagrams every 10 ms instead of every 5. That adds 2.5 ms to the mean delay of a hop. The simulator does not model it.
  With 100,000 users under 1,200 satellites, alternating within one run, batches of 10 ms saved 29% of the gateways' CPU time, and of 15 ms 40%. The latter would exceed `max_round_trip` on a slow relay.

## Measurements

The scenario is `benchmarks/overload/scenarios/south-america.toml` with 250,000 or 300,000 users and no faults: 155 busy access nodes on 2 cores, which are 65 to 85% busy. Each row is one pair of simultaneous runs on a shared machine.
The speed of two cores differed by up to 50%, so only large differences count.

| Before; after | Access nodes: cores; waiting | Generator lag p99; p99.9, ms |
|---|---|---|
| No spread; a limit of 3 ms plus 1 µs per link | 0.52; 8.0, then 0.49; 3.6 | 46; 87, then 23; 52 |
| That limit; half of it and fewer polls, on slower cores | 0.42; 3.6, then 0.43; 2.6 | 6.5; 11.3, then 5.5; 10.9 |

With the higher limit, nearly all long lags still began 60 or 70 ms into an epoch.

### Saturated CPUs

At 235af738, `zanthe-faults` kept its figures on 32 cores, where access nodes took 3.85 cores. On 10 cores beside two other runs it **failed**, with 7,569 lost epochs per million, against 400 at 040e38b on an idle machine.
That commit had the first version of the spread, described below, and no limit on newcomers.

`south-america-faults` then ran with both later changes on 2 cores, which were 93% busy, in two simultaneous pairs with swapped cores. All four runs are invalid by their lag, and have no violation.

| Spread and the hosts' slices | Late maps | Epochs lost to missed maps; to withdrawn grants | Lag p99.9, ms | Admitted, thousands |
|---|---|---|---|---|
| Without | 1,676 and 2,279 | 128 and 77; 10 and 4 | 87 and 199 | 152 and 122 |
| With | 681 and 956 | 28 and 0; 14 and 18 | 88 and 90 | 169 and 116 |

They do no harm overall at this size, and do not make a saturated run valid.

### How far a node can move

Each row forces every node without a contended beam to move, in the fault search's classes `single` and `no-fault`, which have full beams. Without a spread, about 1 in 200 of those fails.

| Longest spread | Failed scenarios | Cause |
|---|---|---|
| 75 ms; claims dated by the usual map times | 4 of 72 | [A released floor counted as held](bugs/claim-after-an-early-map.md) |
| 75 ms, less for a node far from its gateway | 0 of 80, and 0 of 600 `small` | |
| 100 ms | 4 of 40 | Not traced |
| 100 ms, but 57 ms while terminals query the node's rooms (0eea1287) | 4 of 60 | Claims shortly before a loss missed the map |
| **67 ms** | 1 of the same 60 | Rain began 12 ms before a map that withdrew the units which the minimum then claimed |
| 67 ms; 60 new scenarios of `single` and `several` | 2, of which one also fails without a spread | A terminal released a floor for a lower modulation on a node whose map had left |

So a moved node costs some safety beside a full beam, and the last quarter of an epoch stays unused by access nodes.

The first version moved a node by at least a fifth of the range. With 100,000 users under 1,200 satellites on 4 cores, all nodes then moved, and left the usual time idle:
the mean lag was 33 ms at the start of an epoch, and 1 to 3 ms from 60 ms on.

### Scheduling hints

A script changed the hints every 1.3 s within one run, so that all variants had the same cores. The figures are the runnable threads that waited, in two such runs on Linux 7.3.

| Hint | Hosts | Access nodes | Gateways | Lag p99, ms | Kept |
|---|---|---|---|---|---|
| None | 0.93; 0.98 | 3.6; 2.6 | 1.0; 1.0 | 6.5; 5.5 | |
| Hosts: slices of 0.7 ms | 0.70; 0.75 | 3.5; 2.6 | 1.2; 1.3 | 6.5; 4.8 | Yes |
| Also access nodes: 2 ms | 0.82; 0.94 | 3.0; 2.3 | 2.0; 1.9 | 9.6; 9.6 | No. These intervals also had the gateway reviews |
| Also hosts: a niceness of -5 | 0.57; 0.64 | 2.7; 2.2 | 1.9; 1.9 | 4.2; 4.4 | No. It needs a privilege, and by itself made access nodes wait 10 to 40% longer |

Slices of 20 ms for the background threads of replicas, and of 6 ms for their main threads, changed the others' waits by 10% at most. The latter made controllers wait a third longer. Neither was kept.
`SCHED_BATCH` for access nodes had only one pair of runs, whose cores differed too much to tell.

## The cost of one node

A node with few links takes about 150 to 250 µs per epoch for 3 datagrams sent and 2.4 received. In two epochs it touches about 170 pages of code, 22 of its heap and 30 others.

| Trial | Result |
|---|---|
| After each wake-up, prefetch up to 96 resident pages of heap, stack and data | 1 to 2% less CPU time, with few or many links. Not kept |
| Also read one byte of each, before the maps only | 5 to 7% less with few links. Not kept: it needs a list of resident pages that `malloc_trim` invalidates |
| Link-time optimization of `skylease-node`, against `develop` | 2% less for access nodes and 4% for gateways. Odd and even nodes had different programs, swapped in a second run. Not kept: it compiles 107 sources a second time |

So misses of the node's own data are not most of the cost. The rest is probably cold code and the kernel's state of each process.

## What stands in the way

**The mean CPU time of access nodes is almost unchanged**, and misses the limit of 2 cores. On a busy machine they take 1.6 cores with 100,000 users and 5.2 with 2 million, so a third is the cost of 13,000 wake-ups per second.
In a profile with 250,000 users, sending takes about a sixth, placement a tenth, and the relay paths of the injected delay 2%. No function has over 5%.
Each node must send every host a map and a gateway a probe in each epoch, because their absence is how failures and cuts are detected. Fewer wake-ups need several nodes in one process, or slower detection.

An access node does not yet defer shares in favour of minimums. Both are in one map, and that work is small beside the fixed cost.
