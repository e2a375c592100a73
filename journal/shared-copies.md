# Which minimums a failure hits

## Problem

Half of the user-epochs that `zanthe-faults.toml` lost were in towns, although almost all of their demand was delivered. A
shared copy got only idle units. Demand is Pareto, so the central beams of Europe each had a few users that took 150 to 750
units, and none of the copies, of about 8 units each, was placed.

All figures are simulated with seed 11 on `benchmarks/scenarios/dense-towns.toml` or `three-cities.toml`. Unrelated changes
moved the towns' lost user-epochs between 784 and 1,230, because they change which satellite is the busiest. Smaller
differences mean nothing.

## The copy level

Copies get what the other leases leave at the level `copy_level_units`. No user falls below that level for a copy, and nothing
is reserved, so a full city still has no copies.

| `copy_level_units`, with beacons | Lost user-epochs | Gbit/s | Geometric mean, kbit/s |
|---|---|---|---|
| 10,000: idle units only (an earlier commit) | 3,637 | 132.2 | 1,019 |
| 100 | 997 | 130.4 | 1,014 |
| 70 | 506 | 129.7 | 1,011 |
| 50 | 149 | 129.1 | 1,008 |

By itself, without beacons, 100 lowered the loss from 4,556 to 935 for 1.2% of the traffic. The 5th percentile rate did not
change. The default is 100, one block or about 4.5 Mbit/s. It gains most of what is possible, and 50 would double the cost.

Three attempts to choose better beams for copies were dropped:

| Attempt | Lost user-epochs, without and with it |
|---|---|
| The planner counts the units above the level as room for a copy | 1,230; 2,314 |
| Access nodes report other regions' copies as fixed load | 997; 1,102 |
| Without idle units, prefer a beam whose level is 1.5 times the copy level | 997; 794 |

The first probably fails because it accepts beams with barely enough room, where demand soon displaces the copy.

## Spreading minimums over nodes

The score of a minimum depended on the floors of the beam, but a node is what fails. It is now also divided by
(1 + minimums on the node / 200) to the power k.

| k | Cities: lost user-epochs | Gbit/s | Link changes per user-minute |
|---|---|---|---|
| 0 | 9,827 | 23.44 | 0.81 |
| 2 | 8,219 | 23.47 | 0.78 |
| 4 (chosen) | 7,732 | 23.47 | 0.67 |

In the towns, k = 3 gave 593 instead of 997, at the same traffic. The gain is that of a failure of the busiest node. A failure
of a random node hits as many minimums as before.

## Second gaps

Restores of over 250 ms had been served in time, and then ended by a plan:

- The leader moved the standby in the same pass as the lost link, and that plan arrived first. It now keeps the standby until
  the new link is confirmed.
- A leader that had not heard of the failure moved the standby's beam or reservation. The access node now ends a restore only
  for a lease that replaces it.

Each concerns about 0.1% of the restores, which is the percentile of the target. The towns' p99.9 after kills and pauses went
from 215 to 145 ms with the first. The second made no measurable difference there.

A late map could also move a served restore to a standby without a reservation, where it got one unit, and the working restore
was then undone. It now stays until the new one carries the minimum. This was seen only on real processes.

## Full size

| `zanthe-faults.toml` | Availability | Gbit/s | Handovers with a gap; those during an unplanned drop |
|---|---|---|---|
| Before: simulated, seed 11 | 99.9903% | 419.6 | 53 of 273,603; not counted |
| `copy_level_units = 10000`: simulated, seed 11 | 99.9943% | 418.9 | 50 of 286,101; 45 |
| Defaults: real processes, seed 12 | 99.9958% | 415 | 33 of 299,712; 31 |

A handover counts as gap-free only if five served epochs follow it. Most of the gaps are handovers to a node that was killed
or cut in those 500 ms. Keeping the old grant longer would only shift that window, so `gapless_share` stays near 99.99% with 17
failures of busy nodes in 120 s. The measure is unchanged, and the report gives the second count beside it.
