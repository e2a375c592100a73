# One floor table per access node, changed by terminals

## Problem

At `a14b530` a leader moved floors on its own estimate of each beam, and repaired the errors with probation, hedges, mirrored
plans and a shortage protocol. On full beams a late plan revoked a working floor before its replacement fitted:
`full-area-lossy` had 90.3% availability and passed. Service ended 15 s after the last controller. With the
[realistic search](realistic-search.md) and its own checker, that commit failed 12, 8 and 9 of 100 seeds without, with single and
with several faults. With the [stricter checker](stricter-checker.md) it failed all eight simulated cases with minimums.

## Decision

Only the terminal knows within an epoch what works, and only the access node knows what is free. The terminal therefore owns
its floors, the node arbitrates by rank, and a plan is a proposal. [docs/floors.md](../docs/floors.md) has the rules,
[floor-model.md](floor-model.md) the Spin model and [mechanism-counts.md](mechanism-counts.md) what was deleted.

The alternative of one-epoch grants for all units beyond a firm reserve was not built. Only contended beams use them, so
that ordinary beams still survive two lost maps.

## Invariants that failing seeds showed to be missing

| Symptom | Invariant |
|---|---|
| A terminal released its old floors, and a later claim took the new one's units | A replacement is guaranteed for one map |
| A terminal confirmed a floor that its own release was about to end, and released the other one. Seeds with `displaced_minimum` rose from 22 to 40 of 600 | A floor does not count while a release of it is under way |
| `convoy`: 1,762 `displaced_minimum`, then 9 | Floors are claimed again when the rank falls |
| `convoy`: 230 `overcommit`, then 44 | A lowered rank is that of the entry into the tile, so order of rank is order of arrival |
| A dedicated user depended on its copy in a fade, and the copy was preempted first | Units that a minimum depends on are confirmed |
| A beam failed for 2 epochs between two that were tested | Across a tile change, the ends of an interval prove nothing |
| A best-effort unit made one part of a split floor unneeded, beside a waiter | The largest part takes over its link's best-effort units |
| A floor was released and claimed again between two maps, and waited for a quarantine | A link's own units need no quarantine |
| A floor was released on its notice, so no map showed the preemption | Such a release records the suspension |
| A restarted host released working floors while its requests were open | Only a refusal or release ends the entitlement |

The last 44 `overcommit` of `convoy` fell to between 0 and 2 through two corrections of the checker's attribution, which had a
[review](reviews.md), and not through a change of behaviour.

Terminals also record the last two renewals of a confirmed floor whose link they have evicted, because it still fills its beam.
The checker therefore excuses more preemptions: 3 in `probationary_minimum_is_displaced`. This has had no independent review.

## What failed

- **Ending an idle user's recovery when the map arrives** saved a review. A fade in the epoch of the unit then left the user
  without one: 2 of 4,000 small seeds. The recovery now ends when the unit has worked.
- **Lowering ranks at every tile change** made all ships of a drifting harbour lose their rank. The neighbours of the admission
  tile are exempt again, until the rank has been lowered once.
- **`correlated-failures`** makes a million idle terminals claim at once. Units that end by themselves and fewer reviews took it
  from about 10,000 `slow_restore` to between 581 and 3,928 with a sweep of 1 s. `a14b530` has 258 by the same checker, and
  99.84% availability against 99.78%. The profile is flat: no function exceeds 7% of the busy time.

## What remains

- In a deep shortage some units are spare in most epochs: a departure frees them after the next map has been sent, and a move
  holds a minimum twice for an epoch. A waiter that needs five units then counts as unserved beside spare capacity.
- A preemption is legitimate at the node but not in the history if the preemptor's host has crashed, or its map was lost.
- A terminal cannot detect a short pause of a node on which it holds no unit.

## Searches

These ran on changing code, and fixes saw them. [docs/simulator.md](../docs/simulator.md#results) has the final ones.

| Class | Seeds | Failed |
|---|---|---|
| Small, former checker | 1 to 500; 1 to 3,000 | 0 in the second |
| Small | 1 to 1,000; 1,001 to 6,000; 10,000 to 19,999; 30,000 to 33,999; 30,000 to 37,999 | 11; 2; 1; 4; 6 |
| Realistic, per class | 1 to 40, former checker | 3, 3, 3 |
| | 41 to 140 | 7, 5, 10 |
| | 200 to 299, two classes | 7, 13 |
| | 300 to 499, three times | 8, 13, 18; 8, 17, 35; 9, 9, 19 |

The final search found `lost_admission` in 7 of 600 seeds with several faults. A host crashed before it saved an acknowledgement,
asked again without a leader, and got `commit_timeout`. The missing invariant: a terminal that may have been acknowledged takes only
committed answers. Discarding such timeouts made 29 seeds fail the checker; the terminal now does not mark its request as overdue.
All 7 then have no `lost_admission`, and one still has `displaced_minimum`. Those requests wait for a commit again, also on slow disks.
