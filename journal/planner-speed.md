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

## Reviews on full beams

A region of `double-grant` reviews 7,700 users per epoch. I took them for needless timers, but a modulation is known only as far as the view, and a third of these reviews change a lease. The waste was that each went through joint planning.
The fast path now renews a small share in place, and evaluates the joint allocator's gains at constant prices to decide whether to call it.

| `scheduler_benchmark`, largest share for the fast path | Mean pass, ms | Geometric mean, kbit/s | Links per user-minute |
|---|---|---|---|
| 200,000 users, none | 15.8 | 3,486 | 1.68 |
| 100 units | 12.0 | 3,487 | 1.68 |
| 50,000 users, none | 2.9 | 2,308 | 1.25 |
| **300 units** | 1.5 | 2,306 | 1.26 |
| 300 units, and five times the cost of a split: not kept | 2.0 | 2,305 | 1.26 |

These ran once each on a busy machine. At 100 units, a third of the reviews had a larger share, a tenth a split, and 6% a gain. In a simulation of one region with charged work, the median epoch fell from 18 to 11 ms.
The epochs over 20 ms are the four after a failover (seven before). `double-grant` itself was not run again, so its p99 of 15 ms is not shown.

## Late users at settings

All late users of that simulation lost their satellite within 1.5 s of the leader's failure. Best effort left as late as 0.8 s before a setting, which is less than a failover and a plan; it now leaves 1.8 to 2.8 s before.
A new leader also reviewed idle users in the ledger's order, over 2.5 s, and now scans that queue for setting satellites. Together these took the region from 12 late users to 3, and 50,000 users under Starlink from 75 to 0.
All of `zanthe-faults` has 14. Active users and minimums are still reviewed in the ledger's order, which leaves 43 of the Pacific fleet late. `setting-storm` was not run.

## `double-grant` at full size

One run at c8d99eb3 with seed 40101, beside other jobs. It has no violation, and is invalid by a generator lag of 27 ms. Planning took 23 ms at the median and 72 ms at p99. No change followed.

**Reviewing a user only when its view changes would save little.** A view lasts 30 epochs, so that is 6,500 of a region's 7,600 reviews per epoch. A tile has about ten users on several satellites, so they share few results.
The profile of one region is flat: no function of the pass has over 3.1% of the controllers' time. A p99 of 15 ms needs longer views, which cost modulation, or several planning threads.

Of the 1,829 users who were late at a setting, 97% are at the edge of the coverage:

| Users | Count | Another link 100 ms later |
|---|---|---|
| Beyond 71.5 degrees of latitude | 1,766 | 1,243. The other 523 could have left earlier only by giving up their last link |
| Best effort elsewhere | 30 | All. Each was within 2.5 s of the pause or the second kill of the leader |
| Minimums elsewhere | 33 | All. They were not traced |

`setting-storm` with the same seed was valid, with no violation and 8 late users at settings. None was in its largest storm, of 200,650 users.

## The resulting design

### Method of the scheduler benchmark

One planner gets all users of the scenario as admitted, and access nodes that apply each plan at once.
Times are the thread's CPU time for applying reports and planning, without encoding or sockets. Controllers run with
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, so set it here too. Link changes reach their long-run rate only after several
passes: use `--seconds 1200` and read the second half.

The phases are a cold start, the scenario's demand, storms of 40,000 lost links, epochs in which 5% of the demands change,
and a failover. The benchmark fails if floors exceed a beam, or if the delivered changes do not add up to the planned leases.

The plan's leases are water-filled, and count where the true channel supports them. Their traffic is compared with the
[linear program](bounds.md#bounds-in-a-report) of reports. Their geometric mean rate is compared with the Lagrangian dual of the sum of
log rates, without protection copies. That bound is given at the true modulations, at the *safe* ones that hold throughout the
planner's view of a few seconds, and at those less the fade margin.
