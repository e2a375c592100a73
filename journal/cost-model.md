# Virtual time for computation

## Problem

Real runs lost 35,000 acknowledged users under a CPU shortage, and never regained a leader under 12,000 satellites. The simulator passed both scenarios, because
computation took no time there. Its only CPU model was a test hook that charged per datagram, after the call. That cannot end a planning pass at its deadline.

## Options

| Option | Verdict |
|---|---|
| Measure the thread's CPU time | Not deterministic |
| Limit plans per epoch and reviews per second | A prototype showed the lost admissions this way. It tests two chosen limits, not the code's costs |
| Pass a meter through `NodeContext` | Geometry has no context, and every constructor in between would change |
| A thread-local counter, `charge_work(kind, count)` | Chosen: one line per loop. Real processes count too, and ignore the sum |
| Run a task as a fiber that yields at each charge | Exact for any synchronization, but fibers would move between TBB's threads with thread-local state |
| Run a task whole at its virtual start, and report completion through `is_task_complete` | Chosen. A task that has started cannot see a later cancellation |
| `slow_cpu` on real processes, by SIGSTOP or sleeping | Refused instead. A sleep after a 20 ms slice is not a slower clock within it, and cgroups need privileges |

The simulator also needed the real runtime's order of events: Raft messages before those of access nodes, and the timer gate. Both now come from `deployment/event_order.hpp`.
That order is used only with charged work. Applied to the old per-datagram hook, it made two of the four cases of `CpuShortageTest` fail: with controllers at 6 ms per datagram,
reports were still six times their usual rate 4 to 6 s after the shortage. That was not traced. Without charged work, events keep their order of time.

## Calibration

A scratch build logged each thread's counts and CPU time about every 10 ms of CPU time, in three real runs on a loaded AMD EPYC virtual machine. Non-negative least squares over
10,390 samples gave the costs. The model is within 0.58 to 1.20 of the measured time for 80% of the samples. A controller's rows per user are collinear, and their fit was
implausibly low (140 ns per planned user). So `uplink_row`, `admission_step`, `ledger_entry`, `added_user`, `adopted_lease` and `planned_user` were raised to match the
[roofline's profile](roofline.md) and 200,000 admissions per second. `timer_call`, `snapshot_entry` and `floor_search` are estimates.
The fit gave 126 to 306 µs per timer call, most of which is the wake-up. So only an idle node pays 150 µs.

Cores, real and simulated, in the same three runs:

| Run | Controllers | Access nodes | Gateways | Terminal hosts |
|---|---|---|---|---|
| 100,000 active users within 2,500 km, two kills | 0.31, 0.27 | 0.53, 0.40 | 0.23, 0.10 | 0.31, 0.27 |
| 60,000 users within 40 km, two kills, repeated requests | 0.16, 0.12 | 0.13, 0.12 | 0.11, 0.04 | 0.17, 0.11 |
| 2,000 users under 12,000 satellites | 1.98, 0.54 | 0.79, 0.14 | 0.27, 0.04 | 0.32, 0.12 |

The third row is far off, and was not traced. The model omits the wake-ups for datagrams and the emulation of relay paths.
Failovers took 538 and 541 ms on processes, and 513 and 443 ms in the model.

## Both bugs in the old code

This is the protocol of 701d347 with the cost model and nothing else.

| Scenario | Result |
|---|---|
| 2,000 users under 12,000 satellites, leader killed | No failover. Each candidate needs 545 ms, and the term is 41 after 3 s. 32 `unadopted_claim` |
| 200,000 arrivals, the leader and both hosts at a quarter of a core, as in the real reproduction | 1,923 `lost_admission` |
| The same with 21,697 users and shares of 0.048 and 0.030 | 792 `lost_admission` |
| `--class starved --count 30` | Seeds 24 and 29: 566 and 116 `lost_admission` |
| `--class dense --count 30` | Seeds 12 and 20: users unserved after healing. Seed 20 is in term 92 after 14 s |

**Wrong guess: less CPU finds more.** The first generator and 50 scenarios chosen by hand found no lost admission. Most had shares that depose the leader or stop the hosts' requests, so
nobody was acknowledged. The bug needs a leader that is saturated but keeps its term, many tiles, and hosts that are saturated too. Near a share of
0.02 + users / 800,000, 16 of 32 scenarios showed it. The generator draws three quarters of its shares there.

With the fixes of both bugs, 60 seeds of `starved` and 24 of `dense` passed, and 1 of 120 fresh realistic seeds failed with charged work.

Leases hide a missing leader for 15 s, longer than a dense run lasts. The search therefore now also fails a healed run that ends without one.

## What a starved run owes

Grants expire, so a host or satellite without CPU cannot keep a 2 s limit. Safety needs no CPU, and neither does withholding an acknowledgement, so `lost_admission`
stays. A starved host cannot send its requests, so answers are owed only while hosts run. Restores need no controller, so they are owed if only controllers are starved. Starved access nodes and gateways count as paused. A second check,
from 3 s after the shortage, waives nothing. The waivers are in the search alone: `check` reports everything.

Charged work alone excuses nothing. Only a `slow_cpu` fault enables `cpu_late_map` in a simulation.

## The resulting design

### CPU time

With `--charge-work`, or with any [`slow_cpu` fault](../docs/faults.md#actions), computation takes virtual time. Each role counts units of work, such as datagrams, planned users
and satellite passes, and [work.cpp](../src/core/work.cpp) has their costs. A node's clock advances within a call, so a loop ends at its deadline as in `run`.

| Part | Behaviour |
|---|---|
| Threads | The event loop and each task lane have their own core. Nodes compete for one only in a [CPU group](shared-cpus.md) |
| Datagrams | They leave when the call ends or flushes them, so a kill before that loses them. Input queues have no bound |
| Backlog | As in `run`, controllers handle their peers first and uplinks last, and input defers a due timer by 4 to 100 ms |
| Accuracy | In the runs to which the costs were fitted, controllers, access nodes and terminal hosts get 63 to 89% of their real CPU time, and gateways 33 to 41% |

### Starved runs

A [CPU shortage](../docs/design.md#cpu-shortage) can break time limits. `simulate` reports every violation, but the search fails a run with `slow_cpu` faults only for these:

| Period | Counters |
|---|---|
| The whole run | `double_grant`, `stale_term`, `version_regression`, `link_limit`, `overcommit` and `lost_admission`. Also `unanswered_request`, unless a terminal host is starved, and `unserved_minimum`, `displaced_minimum` and `slow_restore` if only controllers are. A starved access node or gateway counts as paused |
| Before a shortage, and from 3 s after it | All, as in any other run |
