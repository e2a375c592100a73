# Tile views under a dense sky

## Problem

With 2,000 users in 343 tiles under 12,000 satellites, a region never regained a leader. A candidate computed up to 1,000 tile views on the Raft thread before it
did anything else, lost its term meanwhile, and discarded the views with it. A cold view takes 0.02, 0.17, 1.1 and 12 ms under 1,200, Starlink's, 12,000 and 42,000 satellites,
mostly for interference penalties. Followers' warm planners, the sweep for avoided satellites and terminal hosts had the same unbounded loops.

## Decision

- `ViewCache` belongs to the replica, not to the term. Tasks compute each tile's current and next view. They have their own lane, because the forecast's first window takes seconds.
- Only a pass computes a view on the Raft thread: the one that its next user lacks, followed by a check of the deadline. An urgent user therefore never waits behind
  3,000 routine views, and the planner's queues need no state for deferred users.
- Sessions open as views arrive. Hash order makes the first views a sample of the region.
- A terminal host computes the penalty of one satellite in linear time, and all of a tile's once it has asked for a sixteenth of the nearby satellites. The values are bit-equal.
  Its candidates come from the elevation mask alone.

## Options

| Option | Result |
|---|---|
| Partial views of 16 to 48 ranked satellites, on the Raft thread (a prototype) | Failovers of 519 to 741 ms. It changes which beams the planner sees, and the work still grows with the tiles. [Built later](#partial-views), on the task thread |
| Followers prefetch too | Not built. It would remove the cold seconds below, for four times the geometry: an estimated 1.6 cores for 3,000 tiles |
| Defer a user until its view arrives | Not built. A step with a deadline would wait for another thread's backlog |

## Measured

`skylease run` with a kill of the leader, on a machine with a load average of 30 to 60 on 32 cores. Failovers in ms, for seeds 1 to 3:

| Case | 4 cores |
|---|---|
| 2,000 users in 343 tiles, 12,000 satellites | 494, 494, 509 |
| 5,000 ships in about 3,000 tiles, 12,000 satellites | 554, 559, 595 |
| 2,000 users within 200 km, 42,000 satellites | 619, 649, 556 |

The ships' third seed failed with 4 `displaced_minimum` of one epoch: 0.7 s after the kill, two of its 1,379 processes announced no gateway although they had one.
That looks like a lack of CPU for the access nodes and gateways when the new leader contacts all of them, but was not traced. On 8 cores, a later commit passed
all three seeds, with failovers of 549, 529 and 495 ms.

With charged work, `failover-under-12000-satellites.toml` has 139 `unadopted_claim` before the change and none after it. Simulated with seed 31, `fleet`, `cruise`, `monsoon` and `demo` have
the same admissions, mean rates and 5th percentiles as before.

The cold seconds after a failover in the widest case cost best effort up to 2.3 s of waiting and about 500 late users at settings.

## Partial views

A leader of the Pacific fleet of `zanthe-10x-hotspots` (250,000 users, about 4,400 tiles) needed a core for views, although its searches compare 12 of 120 satellites. All slow epochs
of the four cases below followed the failover, and were cold views. A partial view now has the region's prefix and the satellites with links. A pass adds any other on demand, in
about 10 µs by calculation, and the tile's later views keep it.

Simulated with charged work and seed 1, once each. The measured time is 10 s (16 s for the fleet) with one failover, so the p99 is the slowest epoch or the next. *Starlink* is 50,000 users within
1,500 km of 48° N, 10° E under the 8,451 element sets of October 2025. Cells are before; with partial views; and also with all views requested at the vote, and inherited users waiting for them.

| Case | Planning p99, ms | Wait of best effort, longest, ms | Controllers' cores | Late at settings |
|---|---|---|---|---|
| 2,000 users, 12,000 satellites | 106; 6; 6 | 600; 600; 600 | 0.18; 0.10; 0.08 | 0; 0; 0 |
| 5,000 ships, 12,000 satellites | 96; 58; 18 | 1,390; 600; 600 | 0.71; 0.26; 0.20 | 1; 0; 0 |
| 2,000 users, 42,000 satellites | 102; 30; 37 | 600; 540; 600 | 0.19; 0.11; 0.09 | 0; 0; 0 |
| Starlink | 91; 78; 33 | 600; 600; 600 | 0.23; 0.23; 0.22 | 133; 75; 0 |
| Pacific fleet | 92; not run; 74 | 2,150; not run; 1,080 | 0.99; not run; 0.62 | 291; not run; 43 |

The last figures include the [changes for settings](planner-speed.md#late-users-at-settings). Failovers took 422 to 517 ms throughout. The median epoch is under 1 ms, 2 ms under Starlink, and 14 ms for the fleet.

**On real processes the p99 of 25 ms is missed.** With seed 41, on 5 cores of a machine with a load average of 65, the first four cases had 28, 128, 91 and 79 ms, failovers of 498, 608, 555 and 489 ms, and no
violation. Every epoch over 25 ms was within 0.8 s of the new leader's first plan, while up to 1,800 processes answered its fences on the same cores. No run had an idle machine.

What stands in the way: a new leader reviews every user once, and does so as fast as it can. For 250,000 users that is 0.3 s of charged work. Pacing it would meet the figure and serve nobody sooner.

## Link changes

The report's forced link changes (0.25 per user-minute) ignore avoidance. Under these skies a tile avoids 9 to 36% of its satellites at any time, and a link lasts two minutes instead of eight. Ten seconds
show anything from 0.02 to 2.3, because a region's users share a dozen satellites. A separate program therefore followed two links in six tiles for 20 minutes, with exact penalties:

| Links per user-minute | Ships, 12,000 | Land, 12,000 | Three shells | 42,000 | Starlink |
|---|---|---|---|---|---|
| Perfect foresight, all satellites: **what avoidance forces** | 0.39 | 0.40 | 0.40 | 0.58 | 0.51 |
| Perfect foresight, a prefix of 12 | 0.61 | 0.62 | 0.54 | 0.99 | 0.60 |
| The longest remaining pass of 12, as before | 0.97 | 1.01 | 0.94 | 1.70 | 0.74 |
| Predicted from a separation below 1.7° | 0.84 | 0.89 | 0.66 | 1.34 | 0.64 |
| **An exact penalty where the separation is below 2.2°** | 0.61 | not run | 0.54 | 1.05 | not run |

I expected an angle to be enough. It was not, at 1.3° or 2.1° either, probably because colours and powers decide many events. Triggers of 2.6° and 3.2° gain nothing more.
The exact test is affordable because the few satellites that can be in line with one satellite do not depend on the tile, and each tile remembers how far it has searched.
The price is a propagation of all satellites per 6.4 s, and 0.5 kB per satellite, in leaders under a dense sky only.

| `scheduler_benchmark`, 400 to 600 s | Without the prediction | With it |
|---|---|---|
| 600 users in the ships' area | 0.94 | 0.65 |
| 2,000 users, 12,000 satellites | not run | 0.71 |
| 2,000 users, 42,000 satellites | 1.60 | 1.25 |
| 6,000 users under three shells, 80% with minimums | 1.15 | 0.96 |
| The same, and a minimum discounts a short view by 1,000 epochs (1,500 is in the product) | not run | 0.88 |
| The same, and standbys are drawn by the sixth power of the view: not kept, since it concentrates them | not run | 0.85 |

That is 1.7 to 2.2 times what avoidance forces, and **2.6 to 5 times the report's figure**, which no planner can reach within a factor of two under 42,000 satellites. A prefix of 24 would gain a further tenth to a fifth, for more map sessions.

## Rates

Against planning with complete views and no sampling, the four cases differ by at most 0.4% in the geometric mean. A fifth of the Pacific fleet did not, because copies took half of a beam that
the sampler still counted as idle:

| The prefix grows if | Gbit/s | Geometric mean, kbit/s | Lost epochs | Cores of all nodes |
|---|---|---|---|---|
| No sampling | 62.3 | 1,385 | 0 | not charged |
| Under 3 of the sample have 20% idle units | 58.2 | 1,338 | 136 | 1.08 |
| **The same, and copies are not idle** | 60.5 | 1,368 | 10 | 1.20 |
| Under 6 of the sample | 61.3 | 1,377 | 4 | 1.27 |
| Under 6 have 40% | 61.5 | 1,379 | 0 | 1.30 |

The last two would also lengthen the prefixes of all rural regions, in a run that already lacks CPU time.

## Sessions

A leader had a session with every satellite in view. It now has those of its prefixes and 12 more per tile. With 450,000 rural users in two regions, the pairs of a region and a node that accepted a message
fell from 1,455 to 684 at the start, and from 1,476 to 968 later, advance fences included. CPU time fell by only 2%, since idle sessions renew every 7.6 s. The aim is fewer repeated fences under overload, which was not measured.
After a failover the leader still contacts all satellites for 3.2 s, because any of them can have leases.

## The resulting design

### Tile views

A *view* lists the beams that cover a tile in the next seconds, after [interference penalties](../docs/network-model.md), and is replaced every 3 s.
A candidate or leader computes each view at least 1.4 s ahead, on a thread of its own, and keeps the views when its term ends. It opens sessions as
views arrive.

With over 72 satellites near a tile, its view is *partial*: it has the first 16 or more satellites in the region's [order of preference](../src/scheduler/satellite_sampler.hpp), and those on which
the tile's users have links. Its cost is then linear in the satellites in view. It also [predicts](../src/topology/avoidance_estimator.hpp) when the tile will avoid each of them, up to 256 s
ahead, so that new links last longer. The leader has sessions with those satellites, the next 12, and any that contacts it. It opens the others only after a failover, or if a search finds no room.

A pass computes a missing view or satellite itself, and then checks its deadline. Only in the first second of a term do users with working leases wait for the other thread. The
metric `missed_views_total` counts the views; it keeps rising if a region has more tiles than one thread can compute.
