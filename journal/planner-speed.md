# Planner speed

## Problem

With 2 million users on one core, the planner spent 600 ns on a changed user and 900 ns on a new one. The targets allow 240 and
50 ns. Most of an admission burst went into ranking every beam in view for the standbys of idle users.

## Roofline

A changed user touches about 12 cache lines: its state twice, its tile, two beams and a change list. At 5 ns per overlapped miss,
5% changed cost 6 ms, and the epoch's new views 2 ms more. A cold start must write 384 MB of users and 128 MB of changes, which is
21 ms at 24 GB/s, and compute every tile's view, about 60 ms. Adding the users takes 155 ms with its page faults, before any planning.

## Steps

`scheduler_benchmark --seconds 2 --churn-epochs 40` with huge pages, on an otherwise idle AMD EPYC VM. Each row adds one commit.
Milliseconds, as the median of three alternating runs.

| Step | 5% changed, p50 | Cold | Storm, p50 | Failover |
|---|---|---|---|---|
| Start (344be21) | 74.6 | 2,138 | 35.8 | 1,837 |
| Users in 192 aligned bytes; prefetching in lease adoption; a review table instead of a calendar | 76.1 | 2,032 | 36.6 | 1,738 |
| A compact table per tile, searched by vectorised counting and prefetched along the queue | 63.3 | 2,174 | 35.2 | 1,387 |
| Standbys drawn from cumulative weights per tile; a shortcut for the share of a light beam | 56.5 | 1,031 | 21.0 | 1,364 |
| `FastPath`, which plans ordinary best-effort users in place | 45.0 | 796 | 14.4 | 998 |
| Searches skip slower beams; batched bucket updates; prefetched change lists | 38.8 | 984 | 10.8 | 1,012 |

The next attempts ran side by side on a loaded machine, where one binary varies by 30%. They show the mean pass with 5% changed.

| Attempt | Before, after | Kept |
|---|---|---|
| A minimum's new demand changes only its cap | 36.2, 29.4 ms (one run) | yes: it halves the allocator's calls |
| A stop needs no lookup; a share that covers the demand needs no allocator | 29.4, 28.0 ms (one run) | yes |
| The level of a crowded beam lags by up to 14 changes | 29.4, 36.4 ms (one run) | no |
| Twice the prefetch distance | 28.0, 31.8 ms (one run) | no |
| Prefetching the beams of queued users | 29 to 32, 29 to 42 ms | no |
| Also copying leases from a prototype, against store-forwarding stalls | 29 to 42, 28 to 37 ms | no |

We first hoped to avoid a second code path by making candidates cheap. That stopped at 56 ms, with a flat profile.

## Result

`scheduler_benchmark --seed 24 --seconds 15` with huge pages on the idle VM, three alternating runs each, in milliseconds.

| Phase | 344be21 | 9e1cab4 | Target |
|---|---|---|---|
| 5% changed, p99 | 87, 90, 109 | 43, 48, 53 | 25, **missed** |
| Cold start | 1,961, 1,991, 3,381 | 787, 798, 907 | 100, **missed** |
| Storm, median of five | 31, 35, 38 | 11.2, 11.5, 12.7 | 5, **missed** |
| Storm, slowest of five | 53, 53, 76 | 14, 16, 17 | |
| Failover | 1,928, 2,131, 2,225 | 1,064, 1,070, 1,145 | |

These runs and the row on stops include a defect. `try_change_cap` also took most best-effort stops, and left the beam and
modulation in the standby until its next review. That cost a second lease change per burst, about 20% more in all, and is fixed.

In a profile of 5% changed, the fast path takes about 30%. Water levels, prefetch instructions that stall, applying reports, and
the allocator's reviews of minimums take 10 to 15% each, searches 8% and views 6%. We did not try wider vectors: the only vectorised
loops take under 5%. Reaching the targets probably needs users stored by tile in one cache line each, and planned a tile at a time.
