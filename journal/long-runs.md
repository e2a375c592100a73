# Memory and link changes over long runs

## Problem

A run of one minute cannot show state that accumulates per satellite pass, or the long-run rate of link
changes. These runs have the demo's 20,000 users, and ran on an overloaded 32-core machine:

```sh
skylease run benchmarks/scenarios/half-hour.toml --seed 51 --no-http
skylease simulate benchmarks/scenarios/full-orbit.toml --seed 52 --threads 1 --output out
```

## Results

| | 30 minutes, real, 6 faults | 6,400 s, simulated, 9 faults |
|---|---|---|
| Violations | 0 | 0 |
| Minimum-rate availability | 99.9939% | 99.99994% |
| Handovers of minimums; with a gap | 34,953; 0 | 118,103; 0 |
| Link changes per user-minute; forced by orbits | 0.30; 0.24 | 0.309; 0.235 |

Link changes are 1.31 times those that orbits force, against a target of 1.5. In the real run, 95% of
the lost epochs were missed grant maps; the load generator itself ran up to 345 ms late.

Anonymous memory in MiB, summed per role from `/proc/PID/smaps_rollup`:

| Minute | 1 | 10 | 20 | 30 |
|---|---|---|---|---|
| 241 access nodes | 241.1 | 241.0 | 242.0 | 242.2 |
| 5 controllers | 31.1 | 33.1 | 33.6 | 33.6 |
| 6 gateways | 6.7 | 7.3 | 8.0 | 8.0 |
| Terminal host | 20.0 | 22.0 | 22.0 | 22.0 |
| Launcher | 55.6 | 55.6 | 55.6 | 55.6 |

The simulator had 106.3 MiB at 1,710, 3,150, 4,600 and 5,540 s. No node needed a change.

## 500,000 users

`make bench PARTS=memory` runs `scale_scenario.py 0.25`: 500,000 users, 300 satellites, 440 processes and three faults. That is
a quarter of the full size, which was not measured. Both runs, with seeds 51 and 52, kept all promises, at availabilities of
99.99996% and 99.99998%. Link changes were 0.37 per user-minute, of which orbits force 0.30.

| Minute of the real run | 1 | 5 | 10 | 20 | 30 |
|---|---|---|---|---|---|
| Access nodes, MiB | 476 | 511 | 532 | 549 | 557 |
| Controllers | 478 | 486 | 480 | 482 | 482 |
| Gateways | 46 | 47 | 47 | 50 | 50 |
| Terminal hosts | 485 | 535 | 561 | 571 | 575 |
| Launcher | 84 | 84 | 84 | 84 | 84 |
| Total | 1,570 | 1,663 | 1,705 | 1,736 | 1,748 |

| Simulated second | 80 | 610 | 1,280 | 2,530 | 3,900 | 5,110 | 6,220 |
|---|---|---|---|---|---|---|---|
| MiB | 1,102 | 1,219 | 1,250 | 1,270 | 1,297 | 1,309 | 1,323 |

So memory is nearly flat, not flat: it grows by 0.7% in the last 10 minutes of the real run, and by 6% over the last 80% of the
orbit. Heap profiles of smaller simulations (jemalloc, 20,000 and 40,000 users) found mostly containers that keep their largest
size: in terminals' grants, in tiles' views and in history buffers. They also found one defect. A terminal host kept its list of
recently removed links for every satellite that had set, which grew by 1.7 MB with 20,000 users in one city. It is now freed, and the profile no longer shows it; the
long runs were not repeated.

A first real run was stopped after 17 minutes, because other jobs starved it of CPU time. Terminal hosts had then grown from
575 to 690 MiB and gateways from 144 to 250 MiB at most, so backlogs also leave a high-water mark.

## Access nodes

In the real run, access nodes still grew by 0.7 MiB per minute in total, or 2 KiB each. Sampled heap profiles (jemalloc) of two
simulations show no leak in the live heap that access nodes allocate, in MiB:

| 500,000 users, simulated second | 40 | 290 | 620 | 950 | 1,280 | 1,610 |
|---|---|---|---|---|---|---|
| Access nodes | 91 | 135 | 148 | 168 | 157 | 154 |
| Of that, tables of leases and links | 56 | 75 | 78 | 84 | 75 | 72 |
| Arrays of claims | 21 | 35 | 34 | 45 | 42 | 40 |

| `demo.toml` for three orbits, simulated second | 1,860 | 5,820 | 9,840 | 13,820 | 17,780 |
|---|---|---|---|---|---|
| Access nodes | 52 | 46 | 46 | 46 | 44 |
| Whole simulator | 119 | 115 | 115 | 114 | 115 |

The growth of the first 15 minutes is high-water marks. A hash table shrinks only when it is under an eighth full, and a beam
keeps its arrays until it is idle. Two small terms still rose in the third orbit, and both are bounded: the simulator's history
buffers, of at most 1,024 rows, and the capacity of each beam's map of protected nodes, 2 MiB in total. No code changed.

These profiles exclude the transport of a real process and the fragmentation of its heap, so they do not show that resident
memory stops growing.

## The checker

The checker did grow, because it kept the whole track of every satellite that ever rose on a user. It
now computes a track in segments of 64 epochs, and only those near a user. On two cores, checking the
orbit went from 4.5 GiB and 96 core-seconds to 1.8 GiB and 50, with an identical report. Its memory
still grew with the length of the run; see [checker-memory.md](checker-memory.md).
