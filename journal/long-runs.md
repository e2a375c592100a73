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

## The checker

The checker did grow, because it kept the whole track of every satellite that ever rose on a user. It
now computes a track in segments of 64 epochs, and only those near a user. On two cores, checking the
orbit went from 4.5 GiB and 96 core-seconds to 1.8 GiB and 50, with an identical report. Its memory
still grew with the length of the run; see [checker-memory.md](checker-memory.md).
