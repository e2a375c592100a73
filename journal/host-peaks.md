# Long calls in terminal hosts

## Problem

With claims, `correlated-failures` became invalid: the generator's p99.9 lag was 27 ms. The profile was flat, and the first
guess was repeated CQI lookups in the survey of beams.

A temporary build of the simulator timed each call of the hosts, with 530,000 users and the same faults. While all satellites
paused, every minimum searched for a floor. One round took up to 22 ms in a city's host, and rounds were 5 to 20 ms apart.
`TimerGate` takes a call of over 15 ms for a stall, and defers the timer for as long again. Three loops over all users of a node
took up to 9 ms each, in serial cache misses.

## Changes

| Change | Gain |
|---|---|
| A round of searches pauses after 2 ms, and continues from the same rank before any review | The bound on those calls; the work is the same |
| Those loops prefetch 16 terminals at a time | Longest call after the 1 s pause 14 to 5 ms; when sessions close 8 to 4 ms |
| That, prefetching in the load generator, no observation per CQI prediction, and timers that skip idle sessions | 7% of the hosts' CPU time together, in one simultaneous pair of runs, which is within the noise |

The simulated history is byte-identical, because virtual time does not pass during a call.

The machine had load averages of 50 to 200, so runs on processes were invalid before and after. Instead, another temporary build
advanced each host's virtual clock by its thread's CPU time. That models a core per host, and no wait for a CPU.

| Lag in ms, seeds 1 to 3, both builds at once | Before | After |
|---|---|---|
| p99.9 | 9.5, 6.8, 5.5 | 4.4, 4.4, 4.4 |
| Maximum | 20.8, 13.1, 12.0 | 8.4, 8.0, 7.8 |

Messages may defer a host's timer by 4 ms, so that is the lower limit. Each host still needs about 60% of a core for the first
half second, so 40 hosts and the access nodes can saturate 32 cores.
