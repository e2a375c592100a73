# Why minimums wait beside spare units

## Problem

About 1 in 100 realistic seeds failed, most by `unserved_minimum`. The rate had risen from 4 in 3,000 to 8 in 1,200 when contended maps became earlier.

## Method

A temporary build printed, for one waiter and each of its epochs beside spare units, the checker's needed units by user and the access node's floor table.
Their difference names the holder of every spare unit. Six failing seeds were traced in this way.

| Seed | Holder of the spare units | Result |
|---|---|---|
| `single` 9400809 | In over half of the epochs, a user that had released 50 ms before the epoch | A wrong verdict, corrected |
| `several` 9700350, 9700689 | First units of users that had lost a link, for over 2 s after the fault | Open: two rules conflict |
| `several` 9700517 | Nobody, for the 6 epochs in which restarted satellites are silent; then chains of preemptions | Open, 21 epochs against 20 |
| `several` 9700100 | Planned handovers onto a satellite that had just become usable, for 3 epochs; then single epochs of many kinds | Open, 21 against 20 |
| `single` 9700686 | Replacements whose notice was cancelled, and late releases | Open, 22 to 24 |

`several` 9400457 fails in 130 epochs, in many of which lower ranks hold the units. With 1,000 trains, some lose their rank in every epoch.
Whether they got the units under their earlier rank was not confirmed.

## The release at 50 ms

A release that leaves at 50.17 ms arrives at 55.17 ms, and a contended node starts its placement at 55.0 ms. Both checkers took the start of the placement from the send time
of the grant's version, which is later by the placement's duration: by 2 to 8 ms at the start of rain. Departures fall on 10 ms ticks, so the earlier maps moved one tick in ten into that gap.

The checkers now use the 45 ms lead that a beam with waiters always has. **This excuses more:** the planted boundary moved from 45 to 50 ms before the epoch.
The seed had 4,729 violations before, and 4 afterwards, together with other changes of timing.

## First units

A user that lost a link is owed one unit within 2 s, also if its demand starts only then, and that unit preempts minimums. Spare capacity is every unit that no *minimum* needs.
Six concurrent first units are therefore spare for a waiter of 64 kbit/s, and they occur in each of the 20 epochs after a large failure. `displaced_minimum` already accepts first units.
Doing the same here would change the measure's definition, so it was not done. [First units now take fewer epochs](bugs/first-units-keep-minimums-waiting.md).

## Other failures

| Failure | Cause | Change |
|---|---|---|
| `several` 9700191: up to 1,208 `unadopted_claim` | The checker completed a replica's move once it reached any replica that could lead. It was cut from the actual leader, so the region had no quorum | Replicas catch up only from the recorded leader |
| `unadopted_claim` on slow disks | A successor was told to campaign 85 ms before the transfer's deadline. The leader then appended entries, and the vote failed and deposed it | The transfer stays open for 500 ms after that message. 5 of 20 sync times failed before |
| `backhaul` 117: no leader at the end | A user arrived in the last instant, and the leader refused its audit | The audit counts queued users |
| `convoy-orthogonal`: `overcommit` | A terminal that higher ranks had cut evicted its own smallest part, and the checkers blamed a later arrival on that beam | Such a beam is immaterial unless it would have served |

These were traced and not changed:

- In 9700689, a granted claim was never shown by a map, and the terminal waited 700 ms. The radio lost 2%, and a `full` notice is sent once.
- In `several` 9400496, the leader is cut, and its successor is cut from a cell 0.1 s after its election. The second handover comes 1.45 s later.
- A node cuts floors once any epoch that its map can renew lacks a lease (`backhaul` 471, 594). Shorter renewals would save up to two of the lost epochs, but not the violation.
- In 9700350, an idle user's link was removed during a pause of 102 ms, and its demand began just afterwards. A terminal remembers a short interruption only for links that it still holds, so it claimed no first unit.
- In `single` 9800023, a host crashed 19 ms after a minimum rose, and claimed the old floor after its restart.

## Searches

| Program | `no-fault` | `single` | `several` |
|---|---|---|---|
| 96d8c974, from 9700000 | 0 of 300 | 3 of 300 | 9 of 600 |
| 28c99c20, from 9700000 | Not run | Not run | 2 of 300 |
| d091cb88, with the first three corrections, from 9700300 | Not run | 1 of 400 | 3 of 400 |
| 36b0b4ff, from 9800000 | 1 of 300 | 2 of 300 | 4 of 300 |

These samples show no significant change of the rate. No single mechanism accounts for most of what remains.
