# The realistic fault search

## Problem

The small search stops at 300 users and failed about once in 100,000 seeds. Written cases with full beams, rain and lossy
relays failed on most seeds.

## Generator

Independent draws of size, latitude and rate seldom fill an area: a tile carries 3 Gbit/s at the equator and 7 at latitude 48.
The user count is therefore drawn first, and the rest is drawn again until the minimums exceed an estimate of the capacity.
Small counts consequently get high rates and low latitudes.

A run ends 6 s after its last event, and only 30% of the seeds with faults may have faults that outlast a lease. Only 15% start all 40
gateways. In a profile of 24 seeds no function had more than 3%, so nothing was optimized.

"Unserved throughout the last second" is stricter than the 2 s and 5 s limits. It applies only if every fault, fade and relay
loss has ended, as in all small scenarios and all earlier regressions.

## The protocol and checker of a14b530

`fault_search --class no-fault,single,several --count 100`, with the generator of commit 5bba6fb, on a shared machine:

| Class | Failed of 100 | `unserved_minimum` | `slow_restore` | Refused a minimum | Availability: median, lowest | Core-s per seed |
|---|---|---|---|---|---|---|
| `no-fault` | 12 | 12 | 0 | 95 | 99.994%, 74.9% | 1.17 |
| `single` | 8 | 8 | 2 | 97 | 99.829%, 86.4% | 1.50 |
| `several` | 9 | 7 | 2 | 95 | 99.565%, 31.4% | 1.36 |

The 120 regressions passed with their own seeds and seeds 1 to 3. The four known failures failed 7 of those 16 runs.

## Crashes of terminal hosts

This draw was added later, and changed the meaning of the seeds. A real crash loses the host's open history rows, so `run` refuses
the fault. The simulator writes those rows itself, and the checker treats the host's users as blocked while it is dead.

Of the first 101 seeds with such a crash, 4 failed with `lost_admission` or `overcommit`: a restarted host recorded a saved refusal
again, although a later request had been admitted. Such a terminal now restarts as requesting.

## The resulting design

### Results by class and case

Each search ran once, with seeds that no fix had seen: `small` on commit cee5fbd, and the others on 36b0b4ff, with charged work.

| Scenarios | Users | `--seed` | Runs | Failed | Simulated hours | Faults |
|---|---|---|---|---|---|---|
| `small` | Up to 300 | 93000000 | 10,000 | 1 | 50 | 48,112 |
| `no-fault` | Up to 40,000 | 9800000 | 300 | 1 | 1.3 | 0 |
| `single` | Up to 40,000 | 9800000 | 300 | 2 | 1.7 | 429 |
| `several` | Up to 40,000 | 9800000 | 300 | 4 | 1.7 | 1,241 |

Five of these 7 failures have an `unserved_minimum` [beside spare units](spare-units.md). No search has shown a double grant, a stale term or a
version regression. [The journal](retention.md#searches) lists earlier searches. The cases with minimums were last measured on 965b173, with seeds 9000
to 9019, and none had a violation:

| Case | Availability: median | Lowest |
|---|---|---|
| `full-area-lossy`, `cell-cut-from-controllers`, `controllers-down-long`, `rain-ramp` | 100% | 100% |
| `zone-flood` | 99.995% | 99.987% |
| `convoy` | 99.96% | 99.94% |
| `rain-satellite-pause` | 99.930% | 99.926% |
| `rain-cell-cut` | 99.57% | 99.56% |
| `rain-ramp-orthogonal`, a shortage | 94.2% | 94.0% |
| `rain-cell-cut-orthogonal`, a shortage | 87.3% | 87.0% |

Interference lowers the admissions in the towns of `rain-ramp`, `rain-cell-cut` and `convoy` by a third to a half, which removes most of
their shortage. The `orthogonal` variants keep it.
