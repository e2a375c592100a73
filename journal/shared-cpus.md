# Shared CPUs in the simulator

## Problem

In the [cost model](cost-model.md), each thread had its own core, so one node's work never delayed another's. Real runs collapsed when controllers shared a CPU with gateways: repeated
requests delayed heartbeats, and elections caused more requests. The simulator passed those scenarios, and also a fade of 250 ms that broke 22,000 restores on processes.

## Options

A call runs as a whole, and its cost is known only afterwards. So the model must say what the node's clock reads within it, and when its results appear. Only the last option was built.

| Option | Verdict |
|---|---|
| Calls run to completion on N CPUs, in order | A planning pass would block every heartbeat, which no kernel does |
| Each call keeps the share that it had at its start | A long call that starts beside 100 access nodes would run at 1% to its end. Capacity is not conserved |
| Full speed within a call, and a delay after it | A loop that ends at a deadline would overrun it by the slowdown, and fail where a process does not |
| Fibers that yield at each charge | Exact, but kills and queries would meet half-finished calls |
| Processor sharing of the work, and an estimated clock within the call | Chosen |

A group is an option of the simulation and not a fault, so one scenario file serves `run` and `simulate`, stored formats do not change, and the checker sees no fault that could excuse anything.

## The model

| Part | Behaviour |
|---|---|
| Scheduling | All runnable event loops and task lanes of a group advance at one speed, at most that of one CPU. This is computed exactly, from event to event |
| Results | A datagram leaves, a task completes and the next event starts when the work before it is done |
| Clock within a call | It advances at the greater of the present share and the mean share of the last epoch. It tends to be early, and is corrected when the call's work is done |
| Wake-ups | A datagram that wakes a node costs 60 µs, at most once per batch interval. That is an estimate between the [20 µs](node-cost.md#limits) and [80 µs](cpu-shortage.md#problem) that were measured |
| Input | The socket holds 3,640 datagrams between two events, and each queue 65,536 |
| Left out | Time slices, priorities, caches, launchers and their forwarders, a controller's sender thread, and the polling of a late access node. So a thread with little work waits less than under Linux |

Without a group, the history of `short-fade.toml` with charged work is byte-identical to that of the previous program. With groups, histories do not depend on the thread count.

## Why the short fade passed

Shared CPUs were not what was missing. The modelled host was too fast, and reached all terminals while the fade lasted. The bug needs terminals that are reviewed only after it.
A review is charged 0.6 µs and its misses of the signal cache. The profile of a fade is led by cache hits, `get_cqi` and `remove_link`, which are not charged.

| `short-fade.toml`, one run each, on the protocol of fcdbfdfd | Links that ended with `no_signal` | `slow_restore` |
|---|---|---|
| Processes on 3 cores of a loaded machine | 27,877 | 25,584 |
| `--charge-work` | 81,051 | 1 |
| `--shared-cpus all=3` | 75,446 | 2,890 |
| `--shared-cpus terminal-host=1x0.4` | 37,839 | 21,484 |

The costs were not changed, because that would give every stored scenario a new history, and a promise must not depend on the host's speed. The search draws the speed instead.

## The class `overload`

The CPU has 1.25 to 1.8 times what 2,000 to 4,000 admitted users need, and 25,000 to 60,000 more arrive within 2 s. A fifth of the seeds have a short fade instead.

**Wrong guess: a slow CPU and few users are enough.** Most of a small cluster's CPU time is fixed: 0.04 cores per region, 0.02 for three gateways, and 0.08 for the access nodes. Below that, 20 arrivals
were as bad as 20,000, with 3,600 `lost_admission`. Above it, bursts of 20,000 and 30,000 passed. So the burst must be large, and `--max-faults 0` is the control.

| Seeds 1 to 30, on the protocol of fcdbfdfd | Failed | Core-seconds per run |
|---|---|---|
| Without the burst or fade | 0; all minimums at 100% | 0.8 |
| With it | 22 | 4.0 |

| Roles on one CPU | Failed seeds | Result |
|---|---|---|
| Controllers, gateways, registry | 10 | Up to 33,492 `unanswered_request`, and minimums down to 97.6%. In the eight that were read, 45,000 to 250,000 `commit_timeout` for 32,000 to 51,000 users; seven had more leaderships than regions, up to 7 for 2 |
| Access nodes | 1 | 1,368 `displaced_minimum` |
| All | 4 | Minimums at 97.9 to 99.8%, without a violation: the checker excuses maps that a recorded lag delayed |
| Terminal host, with a fade | 7 | 698 to 8,777 `slow_restore` |

`south-america-regions.toml` with controllers, gateways and the registry on half a CPU had 26 leaderships of 10 regions, and admitted 445 of 500,000 users. No control was run for it.
