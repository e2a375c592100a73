# Minimums that wait beside unused units

A suspended minimum violates promise 2 if, for 2 s, the units that no working minimum needs would carry
it. Most such failures had 40 Mbit/s minimums in 10 dB of rain. Comparing, per epoch and beam, the floors
at the access node with the units that the checker counts as needed showed who held the rest. Slow
convergence between regions, the earlier diagnosis, was a minor cause.

## Method

The search finds about one such seed in 10,000. Each fix was therefore measured on 41 minimised failures,
each with its own `run.seed` and with 1 to 15. The fixes were designed on these scenarios, so the rates
overstate the gain on fresh seeds. [realistic-search.md](realistic-search.md#results-by-class-and-case) has the search's result.

| Change, cumulative | Failed of 656 |
|---|---|
| None | 173 |
| Feedback on unused links; splits over avoided nodes; a lower loss reported at once | 63 |
| A large floor frees what it needs at once | 45 |
| Best-effort grants last one epoch on a mostly reserved beam | 41 |

Three scenarios with restarted satellites account for 36 of the 41. One of them (16 runs) passed once a
suspended user without any candidate was planned every epoch; other changes were merged in the same step.

## Causes

| Cause | Fix |
|---|---|
| Users in a tunnel or below the lowest modulation cannot report, and kept their floors | The access node names them, and the leader plans them as idle |
| A region without a leader kept failing floors and dedicated copies; the old region kept a transferred user's floor for 3 s | The same feedback; the access node withholds the lease itself |
| A split took the remnants of other beams first, and ran out of links before it reached the one node that had room, which was avoided for 1.5 s | A second attempt ranks all nodes by their room |
| After rain, served users kept large floors for 1 s | No delay in a shortage |
| A floor waited for a quarantine, found the free units fragmented, and waited for up to two more | The allocator evaluates the pool as it will be after the quarantines |
| 4 units that were mostly in quarantine gave dozens of users too few turns | One-epoch grants |

Feedback names the unused links, although a bitmap of confirmations is closer to the radio. Both carry
the same information, but the bitmap costs a host one signal evaluation per minimum and epoch, and a lost
one would have to be told apart from silence.

## A session that restarted in a loop

`overlapping_faults.toml` still failed 7 of 61 runs after the first row of fixes, for another reason. A new
leader measured the session timeout from the last delivered payload, and had none. Whenever a later segment
of a lease report overtook the first, it restarted the session: 2.7 s in a row in one run. The search never
saw this, because its lease reports are short. `lease_report_arrives_out_of_order.toml` failed 3 of 10 runs
before the fix and none after.

| Code | Failed runs of `overlapping_faults.toml` |
|---|---|
| Before | 2 of 25 |
| Only the session fix | 2 of 61 |
| All fixes | 0 of seeds 1 to 200 |

## Smaller effects

These were too rare for the 2 s limit, so a temporary build of the checker used a stricter one. The second
column is 48 known scenarios with 12 seeds each; the third is the fresh seeds from 400,000 to 429,999 that
have 40 Mbit/s minimums and at least 7 dB of rain. None of the differences is significant on its own.

| Change | 1.7 s or more, of 576 | 1.4 s or more, of 1,333 | Kept |
|---|---|---|---|
| None | 37 | 11 | |
| Loads have the reserved floors, not those of the last map | 27 | 8 | yes |
| Also: an unmet floor avoids its node for 3 epochs, not 15 | 25 | 9 | no |
| Instead: a minimum leaves a full beam for a half-empty one on a node in shortage | 28 | 9 | yes; it ends one wait that lasted as long as the rain |

A first version took every link that the terminal did not hold for unused. A terminal with one slot does
not adopt a link before it has units, so new floors were removed before their first grant.

## Leaks and missing grants

The search then still failed about 2 of 10,000 seeds. Two sets of scenarios made such failures more frequent:

- *Hard scenarios:* the 4,500 of seeds 1,000,000 to 1,019,999 that have 40 Mbit/s minimums, with 6 to 12 dB of rain
  added where that population had no fade, and in half of them one more kill of its busiest node.
- *Near misses:* the 174 of those in which a minimum waited over 1 s beside spare capacity.

The following fixes were made in batches, so each is attributed to a scenario and has no rate of its own.

| Scenario | Cause | Fix |
|---|---|---|
| `admission_displaces_a_shared_copy` | The node of a new floor died before its first map, so nobody reported it, and a copy alone carried the minimum | A committed reservation is unconfirmed again, and an unconfirmed floor is reviewed after 4 epochs |
| `old_region_evicts_a_transferred_floor`, `kept_floors_exceed_the_link_limit`, `transferred_user_holds_an_evicted_floor` | The old region held a floor for 3 s after a transfer. Its links evicted or hid those of the new region | 0.5 s in a shortage; the terminal prefers its own region's links, and names the others as unused |
| `floors_fill_the_only_beam` | Floors added up to 10,000 units | The largest floor lends first units. Keeping a unit free instead would suspend a minimum that fits, which is also a violation |
| `rounded_loss_hides_the_last_satellite` | Only `underserved` reports had the exact loss | So do reports with a lost node |
| `small_floors_return_to_awaited_ranges` | Small floors that were moved for a large one returned to the ranges that it awaited | Those ranges are reserved |
| `new_leader_inherits_an_unmet_floor` | Leases that are read back do not say whether they fit, and timeouts under the old leader delayed the report by 0.8 s | The reply to a session's first plan names all unmet floors; a new term ends the backoff |
| A hard scenario | A user up to 20 m outside a cell kept its floor there for as long as it reported through another node | Feedback on the unused link removes the cell from its candidates |

`user_is_unserved_at_the_end_of_an_overload` was a suspension beside spare capacity in the last 1.2 s, while two
neighbours were transferred. It passes 301 of 301 values of `run.seed`; which fix ended it was not isolated.

## The start-up silence

The remaining failures are chains. Units are spare for 0.3 to 0.8 s after rain begins or a node fails, until their
new floors are placed. Then a restarted node counts as capacity, although it is silent. A user that gets
none of these units waits beside spare capacity throughout. Each change alone, on the near misses with 4 seeds each:

| Change | 1.6 s or more, of 696 | Over 2 s | Kept |
|---|---|---|---|
| None | 69 | 15 | |
| No margin for a suspended user; a shortage outlasts a restart | 65 | 10 | yes |
| A margin or dedicated copy needs room for three equal floors | 60 | 9 | for margins |
| Suspended users are planned every epoch | 68 | 16 | no |
| Suspended users are planned in order of their loss | 73 | 11 | no |
| A changed loss is planned at once | 69 | 10 | no |
| No minimum leaves a full beam by choice | 62 | 12 | no; the rule ends waits that last as long as the rain |
| Minimums leave beams that are over half reserved | 75 | 17 | no |
| Floors are kept despite a shortfall | 68 | 14 | no |
| Unused leases are withheld after 2 epochs, not 4 | 71 | 14 | no |
| The silence uses the clock's measured lag | 35 | 6 | yes |

Only the last difference is significant. The silence allowed for the previous incarnation to be 250 ms ahead and for
this one to be 250 ms behind. The first is unknown, but round trips bound the second. `RestartTest` required a first
map at least 800 ms after the restart, which was the old constant. It now requires the property itself: the first
announced epoch follows every grant of an incarnation that was 250 ms ahead. A new test restarts with lags from
0 to 300 ms, and another compares the bound with the true lag. The silence after a clock step, and its test, are as long as before.

## Races between regions

Regions plan the same free units at once. A split with one unmet part is withdrawn, and its other parts go into
quarantine. With the shorter silence, on the near misses with 3 seeds each:

| Change | 1.6 s or more, of 522 | 1.8 s or more | Kept |
|---|---|---|---|
| None | 22 | 8 | |
| A: a suspended user keeps no floor during a handover; a minimum leaves a full beam only after 1 s | 20 | 8 | no |
| A, and only suspended users split in a shortage | 21 | 6 | no |
| A, and regions split in alternating pairs of epochs | 21 | 6 | no |
| A, and floors of 500 units or more always renew for one epoch | 11 | 1 | no |
| They renew for one epoch on a node with a shortage or an unmet floor | 11 | 1 | for shortages |

The cost is a gap for each late map, for those minimums and only during a shortage. [Renewals](#renewals) has the later rule.

## The tail of the waits

The hard scenarios were generated again, from seeds 7,000,000 to 7,017,999. Half of those 4,118 were held out. A temporary
checker printed each run's longest wait. The held-out half, with 4 values of `run.seed` each, has 8,236 runs:

| Longest wait | Code | Over 1.2 s | 1.4 s | 1.6 s | 1.8 s | 2 s |
|---|---|---|---|---|---|---|
| Beside spare capacity | `9b2371c` | 113 | 37 | 15 | 5 | 1 |
| | `f0c76f7` | 15 | 4 | 1 | 0 | 0 |
| | With the last row of the next table | 10 | 1 | 1 | 0 | 0 |
| Without a notice | `9b2371c` | 43 | 8 | 4 | 1 | 0 |
| | `f0c76f7` | 19 | 4 | 0 | 0 | 0 |
| | With the last row of the next table | 20 | 6 | 1 | 0 | 0 |

That last fix came from three held-out runs, so only `f0c76f7` is an unbiased result. It also includes hedging and the
probation of new minimums. The epochs that minimums lost fell by 12%.

| Scenario, 200 values of `run.seed` | Over 1.7 s, before and after | Over 2 s, before and after |
|---|---|---|
| `minimum_waits_in_rain_without_a_fault` | 6, 0 | 4, 0 |
| `nodes_return_in_turn_during_rain` | 53, 0 | 31, 0 |
| `two_failovers_in_a_shortage` | 13, 4 | 3, 3 |

### Waits of a second, or without a bound

Races between regions were again the wrong first guess. Most long waits had a floor that its user did not need or could not
use, or a planner that saw less room than there was. Each row is attributed to traced runs, and has no rate of its own.

| Cause | Wait | Fix |
|---|---|---|
| Best-effort units, redundant units or a restore on another beam carried part of a minimum, so part of its floor was spare | 6.3, 1.4 and 4.1 s | A scarce floor is its user's only traffic. This replaces the move of floors to best-effort links |
| The leader was cut from a node that a split needed. The user reported through another, so no handover was urgent | Over 1.8 s in 6 of 40 runs; then none over 1.3 s | Suspended terminals probe every node in view |
| A user just outside a cell was planned there again after each feedback | 1.9 s without a notice | The planner remembers that until the position changes |
| The rounded cell loss, or 20 m of position error, hid one CQI | 1.3 s, until another node returned | The exact cell loss; 8 m |
| A suspension delayed the first report with the exact loss | 1 s | It causes that report |
| A region without leases on a node got its loads once per second | 1 s | Every epoch in a shortage |
| A restore crossed a plan in flight and hid its floor. Its margin could exceed the beam | 1 s | No margin for large floors; an unmet restore on another beam is undone |
| A partial restore, or an old link, held the terminal's slot for a planned floor | 1 s | The restore ranks lower, and ends with its lease; a full split keeps no old link |
| The unmet floor of a user's previous region hid the new one | 1.1 s | Reserved floors rank first |
| Each plan resized the parts of a split, in different epochs | 0.7 s | Sizes stay while they fit |
| Dedicated copies stayed while a minimum was planned on the node that it had lost | 1.3 to 1.5 s; then at most 0.6 s | That declares a shortage |

`best_effort_units_leave_a_split_floor_unneeded`, `restore_stays_on_a_part_of_a_split` and `only_room_is_on_a_cell_just_out_of_range`
show their cause on the builds that preceded their fixes. `9b2371c` has another timing, and passes them.

### Shorter intervals

Cells are runs with a wait over 1.0, 1.2 and 1.4 s, on 110 to 133 near misses with 3 to 6 seeds each. Each row compares two
builds that differ only in that change; the rows have different bases. Only the last difference is clearly significant.

| Change | Before | After | Kept |
|---|---|---|---|
| Every link of a suspended minimum carries best-effort traffic | 73, 30, 19 | 69, 34, 19 | yes, although it has no measured gain in waits |
| Suspended users are planned every epoch | 69, 34, 19 | 52, 24, 13 | no |
| Instead, when a floor is freed or a node returns | 62, 26, 12 | 54, 26, 10 | yes |
| A grant keeps its units during their quarantine, and a waiting floor gets the free ones | 54, 26, 10 | 49, 21, 11 | no; the prototype also granted a unit twice |
| A new split has full caps and all links until it is confirmed | 40, 20, 13 | 44, 22, 14 | no |
| The access node gives unreserved units to the oldest suspended minimum that they carry, without a plan | 26, 12, 5 | 28, 13, 5 | no |
| It ignores the plans' levels in a shortage | 26, 12, 5 | 27, 11, 4 | no |
| A starting node answers fences before its clock is synchronized | 42, 11, 5 | 40, 10, 4 | no |
| The start-up silence is 150 ms shorter | 66, 28, 11 | 39, 16, 4 | yes |

The first row interacts with the checker: units that carry part of one suspended minimum are not spare for another.

Ageing was not built. Freed units carry a few of many suspended users, and the others wait through the same intervals
in any order.

### Renewals

| Grants that last one epoch | Before | After |
|---|---|---|
| In a shortage: all, not only large floors | 54, 26, 10 | 52, 22, 11 |
| Also large floors at all times | 61, 28, 12 | 57, 27, 11 |
| Instead, also from the failure of a large floor's grant, which precedes its plan by a round trip | 61, 28, 12 | 58, 22, 8 |
| As the previous row, but only on that beam, and for 2 s after a large floor changes (chosen) | 62, 25, 9 | 66, 28, 10 |

A settled shortage has the usual 3 epochs again. Small floors on a beam that is being rearranged now lose them.

### The grant horizon

In the 29 longest waits after the planner's first fixes, a silent node was the best offer in 211 of 445 epochs. The silence
allowed for full renewals from a clock that is 250 ms ahead, which no clock with normal relay delays is. A node now shortens its
renewals when its maps can be over 100 ms early, so the silence is 415 ms instead of 565 ms.

Three restart tests had the old bound. They now use the horizon, which `GrantHorizonTest` checks against real maps for four
renewals, with and without stalls. `specs/leases.pml` and a mutation cover the shortening. The silence after a clock step is as long as before.
A launcher waits 150 ms before its first nodes, because they can follow the previous release; no test covers that wait.

The shortening was [undone](mass-recovery.md#the-grant-horizon) later.

A confirmation from all terminal hosts could end the silence sooner. It was not built: with 80 ms relays, the first plan
arrives about 0.6 s after the restart anyway.

## What remains

- A chain has no upper bound. Each restart counts as 0.5 to 0.7 s of spare capacity, so three in turn take a shortage to the limit.
- Each failover takes 0.8 to 1.2 s, so two in a row leave time for one round of plans. [mirroring.md](mirroring.md) removes
  the second one from `two_failovers_in_a_shortage`.
- The planner's signal is not exactly the checker's. One held-out run waited 1.7 s, until its rain ended, for a CQI that the
  planner did not see. The cause was not isolated.
- A minimum that returns from a tunnel does not preempt the one that got its units.

Two earlier gaps are closed. A newcomer could take the units of a shared copy that alone carried a minimum, in 2 of 2,500 hard
scenarios; one was cleared when the check began to require that later admissions caused the shortfall, and
[probation.md](probation.md) has the fix. A user whose only beams stayed exactly full got no loan after it lost a standby. Its host now asks for
one. No search has shown that case, so only unit tests cover it.
