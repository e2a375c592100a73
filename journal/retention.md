# Retention, arrival ranks and whole floors

## Problem

With the [floor table](floor-table.md), 15, 20 and 49 of 600 realistic seeds (from 70000) and 16 of 40,000 small ones still failed.
The first violation of each was traced through the terminal's claims. For `unserved_minimum`, every spare unit of the median waiter was
attributed to a cause.

## Missing invariants

| Symptom | Invariant |
|---|---|
| A copy, best-effort units or a floor that had just been released carried the minimum for one epoch, and then ended. About 35 seeds | Units that a minimum depends on can always be kept. A claim for units of the last map is held at once, because only requests can conflict with it |
| A preemption was legitimate, but the higher ranks belonged to a crashed host. About 15 seeds | The history shows what fills a beam. Access nodes record the `floors` of a map that preempts |
| A vehicle kept its rank because its move was admissible in clear sky, and displaced residents in rain. 12 seeds and `convoy` | Order of rank is order of arrival, without a leader. A lower rank needs no authentication, so the terminal states it |
| A large waiter collected freed units in a partial floor, beside small waiters that they would have served | Freed units go to whole floors |
| A restarted host claimed a second floor for every user before maps showed the first | No claim precedes the maps |
| A terminal released a floor that was predicted to fail, and the fade ended in that epoch | In a fade, only a granted replacement ends a floor that works now |
| An interference penalty made a rising signal dip between two predictions, and a floor failed unnoticed for 4 s | Predictions include every start of an interval |
| Split floors kept their rain modulation, and waiters stayed suspended in clear sky | A terminal shrinks a contended floor by itself |
| After a split, a refused user retried in the new region, its host crashed, and it asked its saved region: `lost_admission` | A change of region is saved before the request leaves |
| A floor stayed demoted after its host had returned | A demotion ends with the silence |
| A reordered probe reply cleared the alert of a cut node | Only the newest round shows liveness |
| A reordered `commit_timeout` followed its acknowledgement across a host restart: `lost_admission` | A timeout applies only to the incarnation that asked |

Retention replaced two special cases: confirming a dedicated copy, and undoing a smaller claim at the end of a fade.

## Steps

Each row replays the 100 failing seeds, so it overstates the gain on fresh ones.

| Change | Still failing |
|---|---|
| Retention, `floors`, arrival ranks, no offers beside waiters, whole floors | 44 |
| Guaranteed replacements count as service; no release between maps; partial floors again | 37 |
| Of those 37: releases at epoch boundaries, whole floors, one replacement per notice, no claims before maps | 11 |

Fresh seeds then failed 18 of 900 (from 80000), and after fixes for those 13 of 1,200 (from 81000) and 4 of 15,000 small ones.

## Thresholds

These values were chosen from failing seeds, without a sweep.

| Threshold | Reason |
|---|---|
| `max_unanswered_map_count`, 5 | A crashed host's floors stayed unused for 1.4 s beside waiters |
| `waiter_memory_epochs`, 5 | A node learns of waiters only from their queries, so it must remember them between two queries |
| `max_margin_cqi_steps`, 2 | A plan with the default fade margin is at most this far below the channel |
| `is_soon_after_maps`, half an interval | Other terminals need time to claim released units for the same map |
| Claims sent three times for retention or rank, twice after a loss | The radio can lose a single claim |

## What failed

- **Whole floors alone** gained nothing, and retention at first fought the release of surplus floors in a loop of 10 ms. With both
  fixed, whole floors had fewer `unserved_minimum` than partial ones on 12 of 17 seeds, by up to 12 times.
- **Releasing exactly at an epoch's start** changed nothing, because that epoch then counts as released.
- **Keeping a second floor for 1 s after any missed map** left up to 1,100 units of a contended beam spare on a lossy radio. It is now
  kept there only after an interruption.
- **Claiming a share once a terminal reports that it is underserved** fixed two `slow_restore` seeds, but claims then raced ordinary plans.

**Deferring a release** to the next epoch was built and removed. The [review](reviews.md) showed that it only evades the check: one seed
fell from 3,998 `unserved_minimum` to 0, while its lost epochs stayed at 583,000. The figures above include it.

## What no protocol can avoid

A cut or pause that is shorter than the probe interval can leave no trace. Users who wait in a shortage then get no first unit,
and count as `slow_restore`. Giving each waiter a unit every 2 s would take those units from minimums.

A user that releases after a map was sent leaves its units unused for that epoch. They count as spare unless a waiter gets them next,
and often a served user that needs more units does. Steady departures in a shortage therefore count as `unserved_minimum`.

## Searches

Fixes saw all of these. From the third on, the code also has interference and service classes; from the fourth, region splits and no
deferred releases. [realistic-search.md](realistic-search.md#results-by-class-and-case) has the final search.

| First seed | Seeds per class | Failed: no fault, single, several | Small seeds, from 1,000 times the first | Failed |
|---|---|---|---|---|
| 80000 | 300 | 3, 4, 11 | | |
| 81000 | 400 | 2, 7, 4 | 15,000 | 4 |
| 82000 | 300 | 0, 2, 10 | 8,000 | 3 |
| 83000 | 250 | 3, 4, 5 | 12,000 | 17 |
| 84000 | 300 | 0, 4, 12 | 20,000 | 10 |
