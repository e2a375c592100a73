# The two checkers disagreed on realistic seeds

**Found by** model reviewers that compared them. On seeds 3100000 to 3100039 of the three realistic classes, 10 of 120 runs differed; the last 80 already had a first correction for idle users.

| Cause in `tests/independent` | Correction | Test |
|---|---|---|
| It owed a grant 2 s after a host's restart. The brief promises one only to a user that still has another link. In four of five runs, `several` 70146 included, all such users were idle. In the fifth, the rest were suspended or had no spare unit | Those two cases are counted as exemptions. A returning user with demand beside a spare unit is still a violation | `test_only_an_idle_user_without_an_alternative_needs_no_grant`, `test_returning_user_is_owed_a_unit_that_no_minimum_needs`, `test_checkers_agree_on_slow_restores` |
| It added the spare capacity of three nodes for a user with one link | It reads the acknowledged `max_links` | `test_spare_capacity_counts_only_within_the_acknowledged_link_limit` |
| It took access nodes as usable while all gateways were dead | `--gateways` | `test_no_service_is_owed_while_all_gateways_have_failed` |

All three make it count less, and their author had read `src/checker`.

**Rejected.** A restarted terminal could claim a first unit. That outranks every floor, so a host's idle users would preempt minimums.

**Failed attempt.** Taking every unit beyond the minimums as spare left 1,083 of 3,145 cases in `single` 3100009, where other best-effort users held one each.

## Two of those corrections excused too much

**Found by** a model reviewer.

| Excuse | Correction | Test |
|---|---|---|
| One epoch of shortage after a return of coverage excused a wait of any length | The 2 s restart when a unit is spare | `test_returning_user_is_owed_a_unit_two_seconds_after_a_shortage` |
| With `--gateways`, cutting all gateways from one satellite excused every access node, and so did a node's own cut from one gateway excuse that node | Outages are computed per access node | `test_cut_from_all_gateways_excuses_only_its_access_nodes`, `test_cut_from_one_of_two_gateways_excuses_nothing` |

## Two more errors of the independent check

Both made it count a violation where the promises hold. Their corrections count less, and their author had read `src/checker`.

| Seed | Trace | Correction | Test |
|---|---|---|---|
| `no-fault` 3200001 | A train lowered its rank to epoch 123. A leader's answer that was in flight then restated epoch 11, and the check took that as its rank | An admission epoch is never restored | `test_restated_admission_epoch_restores_no_rank` |
| `no-fault` 3200020 | After a fade, a protection copy of 316 units alone carried the minimum. Higher ranks took 9,776 units, but the check assumed that the user needed none | The units of a serving copy count | `test_preemption_of_a_copy_that_carries_the_minimum`, `test_preemption_of_a_redundant_copy_excuses_no_other_loss` |

`no-fault` 3200032 and `several` 3200044 no longer differed, so they could not be traced.

Fresh seeds showed two more. These corrections count less too, and a model reviewer accepted all four.

| Seeds | Trace | Correction | Test |
|---|---|---|---|
| `several` 5200003, 5200018 | A host was killed within 2 s of a drop. Its idle users had no visible link left, but were owed a grant after the restart | A loss of all coverage after the drop counts like one at the drop | `test_idle_user_that_loses_its_alternative_after_a_drop_needs_no_grant` |
| `several` 5200011 | It let a restarted replica vote after 2 s, although no quorum could bring it up to date | The 2 s run only beside a quorum. All replicas together are one too, which excuses less | `test_restarted_replica_votes_only_after_two_seconds_beside_a_quorum` |

Three of 201 fresh seeds had no quorum for a reason that it did not model. Each has several failures at once.

| Seeds | Trace | Correction | Test |
|---|---|---|---|
| `several` 5200043 | Every gateway was cut from every controller | One replica must reach a gateway | `test_quorum_needs_one_replica_that_reaches_a_gateway` |
| `several` 5200010, 5200049 | The leader died, and every disk took over 2 s per sync | `export faults` has `sync_ms`. For `unadopted_claim` only, such a replica counts as failed | `test_adoption_needs_disks_that_sync_within_two_seconds`, `test_slow_disks_excuse_no_late_answer` |

In `several` 5400010, it took the row that a split starts in `tiles` for an entry into the tile. That made earlier users later arrivals, and excused a lowered rank.
Tests: `test_split_of_a_region_is_no_arrival`, `test_split_of_a_region_lowers_no_rank`.

## Two true violations that one checker missed

**Found by** a model that compared the checkers on 200 seeds. Both corrections count more, and both seeds are in `known_issues/test_failing_seeds.py`.

| Seed | Trace | Correction | Test |
|---|---|---|---|
| `single` 5500004 | A plan moved user 9187 to a beam on which it was preempted in the same epoch. A user that was just moving in got its old units. `src/checker` excused any `overcommit` of up to 2 s under rain, here 24 s after the rain had started | Rain excuses none that begins within 2 s of the later arrival | `DisplacementTest.FadeExcusesNoOvercommitByARecentArrival` |
| `several` 5500007 | In epochs 109 to 112, a restarted satellite had at least 206 free units. `tests/independent` took them as needed because waiting users got them soon after, and counted 17 unserved epochs instead of 21 | As documented, only units that a minimum has just freed can be needed | `test_unit_that_was_not_just_freed_is_spare_although_a_waiter_gets_it`, `test_freed_unit_is_needed_only_shortly_before_a_waiter_gets_it` |

**Failed attempt.** Without any exception for rain, `src/checker` counted an `overcommit` in seed 2 of `vehicles_after_a_host_restart.toml`, which `tests/independent` does not.
That successor had arrived 8.5 s earlier and been served before the rain.

## A comparison that can be repeated

`compare_seeds` ran `several` 8800000 to 8800099 on 701d347, and 8 seeds differed. The earlier untraced runs had left no seeds.
Each case was decided by the definition of its counter. One author made all corrections, and had read both checkers.

| Seeds | Trace | Wrong checker, and correction | It counts |
|---|---|---|---|
| 34, 62, 84 | Users of a restarted host waited over 2 s for a best-effort grant | Independent. `slow_restore` needs another usable node at the drop. Such waits are now counted as `host_restart` | Less |
| 5 | All replicas restarted, so all had to sync, and one needed 2.7 s | Independent. It had required only a majority of fast disks | Less |
| 67 | The leader was cut off, and no election was possible with syncs of 5.9 s | Independent. It had owed the end of released leases without a leader | Less |
| 73 | A satellite restarted within 123 ms. Its last grants expired, and newcomers filled the empty beam 5 epochs later | Independent. The restart ended those grants, not an arrival | Less |
| 78 | Waiting users claimed floors on several returning satellites at once | Independent. It took each floor as needed, and missed 3 epochs with spare units | More |
| 44 | Higher ranks preempted a user. Two epochs later a newcomer got units that others had left, beside 680 free ones | `src/checker`. It added the earlier users of one epoch to the later users of another | Less |
| 44 | The newcomer's only earlier grant had ended with its acknowledgement | Independent. That is no first grant | More |

Seeds 34 and 62 also had `invalid_answer`, which `report.json` lacks, so the comparison had not shown it. One acknowledgement was repeated without the mark `unprotected`,
and a train lowered its rank when its host restarted, 2.7 s after a move. Both were valid then. `compare_seeds` now reports that counter too.
A model reviewer narrowed two first corrections: one had excused every return of coverage, and the other allowed for ranks that restarts no longer cause.

Then 55 fresh seeds of `several` and 40 of `single` ran from 8810000, with charged work. One verdict differed, and three runs had `invalid_answer`.

| Seeds | Trace | Result |
|---|---|---|
| `single` 15 | A user gave up its minimum, and got a new admission epoch | Best effort has no rank. The independent check is corrected |
| `single` 33, 38 | The answer to an older request arrived last, and hid a later increase | It now skips overtaken answers |
| `several` 53 | A plan withdrew floors from a cell. Earlier users filled it in the next epoch, and two newcomers got 54 units after that | One of three users was served there again on fewer units, which is corrected. The other two **stay a disagreement** |

For those two, `src/checker` counts no `overcommit` once earlier users have left no room. The independent check requires that in the first lost epoch. Each has a test for
its rule, and the definition does not decide between them, so neither was changed.

## On `ebbb448d`

Of 96 fresh seeds of `several` from 84000000, 6 differ; 14 of `single` agreed on an earlier commit. The independent check counts more in each, and none is corrected.
Offsets 18 and 52 have `leaked_lease`, and are not traced. Offsets 36, 39 and 67 have `link_limit`. In the rows read of 39 and 67, a link is released exactly at the start of an epoch for which it has a grant.
Offset 93 has 1,792 `unserved_minimum`, and is not traced, so `check` may pass it wrongly.
