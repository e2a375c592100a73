# Choosing links and shares

## Problem

Two million users, 400,000 of them active, must be spread over the 15 to 35 beams that each sees. About 12,000
change their demand in every epoch, and a failure can displace 40,000 at once. A full solve per epoch is out of
reach: planning every user once takes most of a second on one core.

## What the literature does

Both papers were read as abstracts and excerpts.

- Ye, Rong, Chen, Al-Shalash, Caramanis and Andrews, *User Association for Load Balancing in Heterogeneous Cellular
  Networks*, relax the NP-hard association problem and solve it with a distributed algorithm. They report twice the
  median rate of association by received power, and find that a simple bias per tier loses little.
- Aryafar, Keshavarz-Haddad and Joe-Wong, *Proportional Fair RAT Aggregation in HetNets* (arXiv 1906.00284), show that
  an uncoordinated rule at each base station converges to proportional fairness when clients use several links.

Both suggest one number per beam as the only coupling between users. Neither abstract covers minimum rates, moving
base stations or a cost of changing links.

## Decision

Each beam has a water level, kept incrementally. Users are planned one at a time against the current levels. A second
link carries traffic only where it raises the user's total toward that beam's level.

Plans carry a floor and a cap per lease and a level per beam, not a unit count per lease. With counts, one arrival on a
full beam would change hundreds of leases. With levels, 106,000 demand changes cause 105,000 lease changes. The access
node water-fills all regions together and takes the lower level, which replaces explicit budgets per region. We did not
build the variant with counts.

## Quality of the first planner

`scheduler_benchmark --seconds 15` on `zanthe.toml`, seed 1. The dual bound is 683.5 kbit/s and the LP bound
440.2 Gbit/s. The 5th-percentile rate is 64 kbit/s in every row, which is the demand of the smallest minimums.

| Variant | Geometric mean below the bound | Traffic, share of the LP | Links added per user-minute |
|---|---|---|---|
| `price` | 2.23% | 98.4% | 0.34 |
| `greedy` | 2.42% | 98.1% | 0.29 |
| `max-snr` | 5.01% | 94.1% | 1.36 |
| `longest-visible` | 5.42% | 93.7% | 0.87 |
| `price`, one link | 2.38% | 98.2% | 0.37 |
| `price`, `move_hysteresis` 0.05 | 1.82% | 98.6% | 0.47 |
| `price`, hysteresis 0.15 and `dwell_epochs` 30 | 1.92% | 98.6% | 0.43 |
| `price`, no fade margin | 1.59% | 98.7% | 0.33 |

**The target of 0.5% is missed.** The fade margin costs 0.64 points, hysteresis at least 0.41, and choosing a
modulation that holds for 3 to 6 s 0.28. Both attempts with less hysteresis exceed 1.5 times the 0.27 link changes that
orbits force, and the margin buys availability, so the defaults stay.

`max-snr` loses only 5% because the allocator still splits its traffic onto idle beams. Three links gain 0.15% over one.
Their value is failover.

## Where the 2.23% go

The dual has converged: 6,000 iterations give the same 683.54 kbit/s as 1,500. At its prices the gap splits exactly into a
term per user and a term per beam, which a temporary patch printed. All but 0.07 of the planner's part is in the three cities.

| Cause | Points | Whose |
|---|---|---|
| A modulation must hold for 3.5 to 6.4 s | 0.28 | The bound ignores it |
| The 2 dB fade margin of minimums | 0.40 | The bound ignores it |
| Best-effort users on a beam that is not their cheapest | 0.51 | Planner |
| Minimums on a beam that is not their cheapest | 0.41 | Planner |
| Unequal rates, from splits and unequal levels | 0.39 | Planner |
| Unused units of beams in their last 2.8 s over a city | 0.26 | Early handovers |

So **0.5% is out of reach** with fade margins. The best beam of a user is the one where its signal is just above a threshold of
modulation. That changes within seconds, and following it costs link changes. With no hysteresis, no spreading of minimums and a
search every second, the gap was still 1.46%, at 0.67 links per user-minute.

Each row below changes one setting. Seed 1, after 15 s, with the fast path, which does not split small shares. The first row's
settings are a preference of 30% for a held link, and a cost of 100 epochs for a new one.

| Change | Gap | Links per user-minute | Kept |
|---|---|---|---|
| None | 2.40% | 0.254 | |
| Preference of a starting burst 10%; 2% | 2.16%; 2.02% | 0.297; 0.352 | 10% |
| **The same 5%: base of the next rows** | 2.09% | 0.327 | |
| Minimums ranked by their modulation with the margin | 2.00% | 0.326 | yes |
| Cost of a new link 20 epochs | 1.94% | 0.370 | 60 epochs |
| Signal extrapolated by 6 s; by 12 s | 2.06%; 2.11% | 0.320; 0.315 | no: little gain |
| Minimums spread by the first power, not the fourth | 2.07% | 0.324 | no: little gain |
| Hysteresis of minimums 10% and 2% | 2.04% | 0.329 | no: each move risks a gap |
| The same for running bursts, with a dwell of 2.5 s | 1.97% | 0.345 | no: it overrides both tunables |
| **Margin ranking and a cost of 30 epochs: base of the next rows** | 1.86% | 0.368 | |
| A beam with idle units weighted by its squared view | 2.00% | 0.408 | no: worse in both |
| No search if the share is twice the demand | 2.09% | 0.311 | no: 0.6% less traffic |

The last two rows were measured on a later commit than their base. Fifteen seconds mislead, because few links have aged. In the
second half of 1,200 s, orbits force 0.266 link changes per user-minute, so the limit is 0.40.

| Preference, cost, draws per replacement | Gap after 1,200 s | Links per user-minute |
|---|---|---|
| The first planner, from 500 s on | not measured | 0.407 |
| 5%, 30, 8 | 1.33% | 0.427 |
| 5%, 100, 8 | 1.40% | 0.403 |
| 10%, 30, 8 | 1.42% | 0.403 |
| 10%, 30, 3 | 1.42% | 0.417 |
| **10%, 60, 8** (seed 21) | 1.44% | 0.394 |

## Policies compared

`scheduler_benchmark --seconds 15` with the chosen settings, on seeds 21 to 23, which were not tuned to. The 5th-percentile
rate is 64 kbit/s in every row: over 5% of the active users ask for no more than that.

| Variant | Below the dual bound | Below the bound with margins | Links per user-minute |
|---|---|---|---|
| `price` | 2.00 to 2.02% | 1.32 to 1.34% | 0.32 |
| `greedy` | 2.12 to 2.14% | 1.44 to 1.46% | 0.37 |
| `max-snr` | 4.22 to 4.29% | 3.55 to 3.63% | 1.46 |
| `longest-visible` | 4.83 to 4.90% | 4.17 to 4.25% | 1.21 |
| `price`, one link | 2.06 to 2.09% | 1.38 to 1.41% | 0.45 |
| `price` in the first planner | 2.21 to 2.23% | 1.54 to 1.55% | 0.335 |

One case got worse. With 330,000 users on one tile a share is 1 or 2 units. The plan improved there (80.4 against 78.7 kbit/s with
divisible units, at a preference of 5%), but `simulate` delivered a geometric mean of 58.3 instead of 61.3 kbit/s, and a 5th
percentile of 28 instead of 36. Splits probably averaged out the rounding to whole units; we did not confirm that. Passing shares
below 3 units to the allocator gave 59.2 and 31. We kept the fast path, because the wait's p99 fell from 440 to 350 ms and link
changes from 1.56 to 1.32.

## Standbys

The first rule took the longest remaining view, times a random factor between 0.2 and 1. Two of 12 satellites over a city
then held 110,000 links each. Drawing in proportion to the square of the view spreads them. Trying the existing links
first came in the same change, and link changes fell from 0.54 to 0.31 per user-minute.

Those draws waste a fifth of a link's possible lifetime. Replacements at a setting are spread over time, so they can be choosier.
With 31,000 users in 1,000 towns, the longest view of 1, 4, 8, 16 and 32 draws gave 0.342, 0.289, 0.275, 0.269 and 0.268 links per
user-minute. With 8, the busiest satellite held 777 links instead of 698.

## Link changes at ten times the size

`zanthe-10x.toml` had 0.38 link changes per user-minute, where orbits force 0.21. The guess was that the sampled satellites
set too soon. But in a simulation of its 2 million users in India, standbys of best-effort users were 2% of the added links.
Bursts that left a full beam were 78%, and protection copies that followed idle units 10%.

A burst moved for a 10% higher share, even if its demand was far below the share. Such a user gains nothing, and costs the
others only demand / share in the sum of log rates. The threshold now applies to that gain.

The rows are from `scheduler_benchmark` on those users, seed 1, seconds 20 to 40. It was patched to use each region's own order
of satellites; with one order and no limit on the prefix, it showed only 0.14.

| Change | Links per user-minute | Gbit/s | Pairs of a host and a node | Kept |
|---|---|---|---|---|
| None | 0.436 | 486.8 | 5,320 | |
| The threshold applies to the gain in log rates | 0.378 | 486.5 | 5,305 | yes |
| Preference for a held link 30% | 0.409 | 486.9 | 5,331 | in sampled searches |
| A prefix of up to 72 satellites, not 48 | 0.244 | 490.4 | 6,387 | no: 20% more map sessions |
| **The threshold and 30%: base of the next rows** | 0.338 | 484.7 | 5,299 | |
| Preference 60% | 0.326 | 481.3 | 5,287 | no: traffic |
| Cost of a new link 600 epochs | 0.317 | 484.4 | 5,284 | no: it gains only 0.005 after 200 s |
| A new copy prefers a beam with many idle units | 0.340 | 484.9 | 5,304 | no |
| A copy stays at a share of once the copy level; twice | 0.305; 0.320 | 484.6; 484.5 | 5,272; 5,289 | twice, in sampled searches |

| All kept changes, in `simulate` | Links per user-minute | Gbit/s | Other |
|---|---|---|---|
| India, seconds 20 to 50 | 0.56 to 0.39 | 461.3 to 458.2 | Pairs 5,339 to 5,318; busiest satellite 61,652 to 61,604 links |
| 500,000 users in central India, 9 kills | 0.45 to 0.36 | 114.9 to 114.0 | Lost user-epochs 1,356 to 2,068, probably from copies without units |
| `zanthe-faults.toml`, seed 21, with other changes | 0.36 to 0.31 | 415.8 to 415.6 | |

On `zanthe.toml`, the threshold alone lowers the benchmark's link changes from 0.327 to 0.287 in the first 15 s, and its
geometric mean by 0.04%.

On real machines, `zanthe-10x.toml` went from 0.38 link changes and 90.8% of the traffic bound (seed 41, commit 420ddf4) to 0.26
and 90.1% (seed 44, commit c72d582).

A run of 130 s has few settings. From 200 to 600 s, the 500,000 users changed 0.415 links per user-minute before and 0.367
after, which is still **1.6 times** the 0.23 that orbits force there. A lightly loaded area had 0.31 even before. Where beams
are full, users need third links and short passes, and the bound counts neither.

## Speed

One core, 2 million users, 5% changed, mean milliseconds per epoch. The four builds ran side by side on a machine with
a load average of 55, once each, so only large differences mean anything.

| Step | Applying reports | Finding due users | The pass |
|---|---|---|---|
| Existing links first | 74.3 | 7.2 | 113 |
| A paged index instead of a hash table, and prefetching per datagram | 17.8 | 8.6 | 125 |
| Positions computed on demand, and a review calendar instead of a scan | 12.7 | 3.4 | 118 |
| Transparent huge pages | 9.4 | 2.5 | 98 |

[planner-speed.md](planner-speed.md) continues from here.

## The resulting design

### Shares and prices

On one beam the optimum gives every lease its weight times one *level* of units, clamped to the
lease's floor and cap. `WaterLevel` maintains that level in constant time per change, including the
load that the access node reports for other regions. The level is the inverse of the beam's price, so
the best beam for a user has the highest product of level and bits per unit.

A plan carries floors, caps and levels. A user that starts or stops on a busy beam therefore changes
one lease, and at most one level.

### A pass

The leader runs a pass once per epoch, and soon after a lost link. A pass plans only queued users, one at a time, so each
sees the prices that the previous one left. It stops after 20 ms, and its leases are feasible wherever it stops.
Each kind of step has a queue, in this order: lost links, handovers of minimums, expiring best-effort links, reservations, first links,
changed demand and routine reviews, idle users after a failover. A late queue [holds newcomers back](overload.md#newcomers).

A user is reviewed at a random time before a lease stops being valid, which spreads the handovers of a setting satellite.
The [lead](../src/core/timing.hpp) before a setting outlasts a failover, and a new leader first reviews the users whose satellites set. The old link keeps its units until the new link's access
node has acknowledged its plan.

### One user

The planner prefers the links that a user has, by `move_hysteresis`. It compares all beams in view if a link is about
to end, if the user starts on a full beam, or once per `dwell_epochs` while its beam is full.

1. **The minimum** goes on the best beam with room for a whole floor. The score spreads minimums over access nodes, so one
   failure hits few. Known loads are a round trip old, so the planner leaves a beam's last 2% to [claims](floor-table.md#plans).
   With under two satellites in view, a stationary minimum that goes on a cell takes its nearest one, which the forecast charges, so the
   others keep their room for a failure. It returns there after `dwell_epochs`, or at once if another minimum finds no room on its present cell.
   If a minimum finds no room, the stationary minimums on its beams move to other access nodes that have room.
2. **A standby** gives every user links on two access nodes, if `max_links` and coverage allow. That of a minimum reserves
   failure headroom and carries its protection copy. The copy prefers a beam with idle units, where it gets a fade margin of about 8 dB, and then one with an unused `copy_share`, where it gets none.
3. **Further demand** uses another link if that adds 20%.
