# Reviews of changes to checks and protocol

The author of a fix can also weaken the test that exposed the bug, and two changes that are each safe can break a
promise together. A model that wrote neither therefore reviews both.

## Review of the changes since `4d79b0a`

A model that did not write these changes reviewed them. It rejected one change to a check, the
[pause of the answer clock](fault-search.md#the-answer-clock-under-a-slow-disk).

### Checks, measures and tests

| Change | Verdict |
|---|---|
| The checker spills rows, counts samples by value and computes coverage by window | Equal. On 75 histories of `4d79b0a`, 11 of them with 73 violations in all, every field of the old checker's report is unchanged |
| `tests/independent` runs on partitions | Equal: each check compares only rows of one user or of one access node |
| `--limit-percent`; two more tunables in the generator | The first can only shorten a limit. The second changes no draw |
| `interrupted_min_rate_handovers`, restore times by cause | They subtract nothing from `with_gap` or `restore_ms`. The handover target applies to `gapless_share` as it is |
| `late_storm_users` | An addition. Any working grant counts as service, so it says nothing about minimums |
| Dual bound "with fade margins" | An addition, and lower than the other two. The gap to the optimum is that on the true channel. `src/bounds` and the benchmark's workload are unchanged |
| `RestartTest`: the epoch that safety requires replaces "at least 800 ms" | The formula is right, but no restart test failed without its term for the measured lag. `StartupSilenceCoversTheLagFromOneWayDelays` and `specs/leases.pml` now do |
| Two tests of shared copies use other shares | They follow a deliberate change: a shared copy now takes units from best-effort users above `copy_level_units`. The old rule is still tested, at the highest level |
| Two terminal tests expect more repeats | They follow a deliberate change, and are still exact |
| Two controller tests keep their request from the next leader | Their assertions are unchanged, and concern the deposed leader |
| `setting-storm.toml` lasts 195 s instead of 110 s | It only adds time, in which a setting reaches the required 40,000 users |
| `overcommit` counts a displacement only if later admissions hold the missing units | Accepted. It counts fewer cases, but the definition requires that an admission pushed the user, and `tests/independent` already tested that |
| Admission against the LP | Stricter: 80% in every case, instead of 72%, 75% or no lower bound |

### Protocol

| Change | Finding | Action |
|---|---|---|
| Planning before the first commit | A successor that stored an admission, but had missed its commit, revoked the user's leases. One outbound cut of the leader suffices | It keeps them; `SuccessorThatMissedACommitKeepsTheLeasesOfItsUser` |
| All members can confirm a round | Unlike a unanimous commit, it did not require that they ran at one instant. Members that answer in turn from old disks could confirm a deposed leader | Only incarnations known before the round count; `UnanimityNeedsIncarnationsThatPrecedeTheRound` |
| Provisional fences | No stale term is accepted, but each replayed copy closed the leader's session | Each opens a session once; `ReplayedCopyDoesNotCloseTheSessionOfTheLeader` |
| Floors lend first units | Any new best-effort demand started a loan, without a notice to the lender. On a beam of ten floors of 1,000 units, one new lease per second kept the same minimum under its rate in 60 of 200 epochs | New demand on a held link starts none. Any new link still does, as does all demand without `restore_leases`. The gaps reduce availability, but are too short for `overcommit` |
| [Refusal while commits stall](stalled-commits.md) | It is an explicit answer, and no execution was found that withdraws an acknowledged admission. But it precedes its commit: with the leader killed after the refusal, the successor served the user and acknowledged the same sequence number. The terminal also left a refusal after an acknowledgement out of the history | The terminal records it. Two answers to one number remain possible: `tests/independent` counts them as `invalid_answer`, and a refusal that arrives second is a `lost_admission` |
| Lapse rows are written late | Exact: on 100 generated scenarios, all grant rows equal those of a build that writes them at once | |
| Beacons | The fuzzed cluster sent none | It does now |
| Early pre-vote, repeated uplinks, undecoded queues, withheld maps, shorter renewals in a shortage | Read only; no counterexample found. Each new queue is bounded | |

### Fuzzing of the new inputs

No target reached `overdue_requests`, the queue of undecoded uplinks or `parse_network_excerpt`. `stalled_controller`
and `network_excerpt` now do. Writing the second exposed that the excerpt counted a field of another wire type as a
satellite or cell, which is fixed. A minute of each found nothing more: 819,094 runs of the excerpt, and 324 to 702 of
each message target.

## Review of the changes since `9b2371c`

### Counterexamples

The fault search found none of these. Its generator has no recurring stalls, and rarely slows a quorum's disks during
admissions. The review appended such faults to generated scenarios.

| Change | Finding | Action |
|---|---|---|
| [Early maps](correlated-lateness.md) | A removal for the epoch after the next freed its slot at once, so a terminal used units on `max_links` + 1 links. With repeated pauses of 80 to 200 ms, `tests/independent` found it in 11 of 40 scenarios and `src/checker` in none | A link's units start when its slot is free: 0 of 150. `src/checker` now compares grants with links |
| [A shorter start-up silence](shortages.md), with early maps | The clock's lead came from bounds that assume symmetric delays after 30 samples. A clock 60 ms ahead kept full renewals, one epoch beyond the grant horizon | Lead and lag come from round trips alone; `HoldsAfterManyFastAsymmetricRoundTrips`. The review's first fix read an empty vector, which fuzzing under UBSan exposed |
| [The terminal chooses between two answers](stalled-commits.md) | A successor granted units for a queued copy of a refused request: `overcommit` in 15 of 1,500 scenarios with slow disks and a leader's failure | Batches name the term that their host knows: 0 of 3,000 |
| The same | After a host's restart, a late `commit_timeout` refused an acknowledged user | The choice is restored; `TimeoutRefusalOfAnAcknowledgedRequestIsStillVoid` |
| Links of late nodes last 1.2 s | An idle user got no unit if the node restarted and failed again: `slow_restore` in 7 of 1,500 scenarios with stalls, kills of 2 to 50 ms and clock steps | The exception was removed: 0 of 3,000 |
| Relayed Raft messages | A replica accepted one with itself as the source | Rejected; `PeerRouterTest` |

One finding is not fixed. At `bcfdd5b`, 8 of the 3,000 scenarios with slow disks exceed a time limit: six answers take 5.02
to 5.78 s, and two scenarios have outages of 2.03 and 2.1 s. In each, the leader fails while every disk takes 900 ms per sync,
just under the 1 s from which the checker counts a disk as failed.
`tests/fault_search/known_failures/failover_while_all_disks_are_slow.toml` replays the longest.

### Checks and tests

| Change | Verdict |
|---|---|
| `voided` answers | Accepted. A `commit_timeout` after an acknowledgement is no longer a `lost_admission`, but the user never sees it and is still owed its minimum. Both checkers count every other `voided` row |
| `plans` rows on another thread | Rows that repeat a term affect no counter. A kill can now lose the row of a new term if the write takes over 2 ms. `tests/independent` therefore also takes grants as evidence of a term; `src/checker` does not |
| Two cases of `RecoveryQueueTest`; `PassScheduleTest` | Stricter upper bounds |
| `FencingTest` and `RestartTest` use the grant horizon | As strict, together with `GrantHorizonTest`, which compares that horizon with real maps |
| `CommitTimeoutTest` | It follows a deliberate change: a refused user keeps its reservation, and is tested to have no units |
| Two Raft tests accept a later confirmed round | Accepted: a leader now adds rounds. The assertion that a round is not confirmed too early is unchanged |
| Placement and probation tests | They follow deliberate changes, and are still exact |
| A rows test and a planner test with other inputs | Each had lost a case. Both cases were restored, and pass |
| The known failures became regression tests | Five are unchanged. `two_failovers_in_a_shortage` has another seed, and passes with both |

### Without a counterexample

| Change | Evidence |
|---|---|
| Probation and rearrangements change renewals | A new property test found no overlap in 20,000 seeds; `make test` runs 200 |
| Mirrored plans | 1,000 scenarios with 40 Mbit/s minimums, a kill and a partial cut |
| The output thread | 20 runs of its tests under ThreadSanitizer |
| Snapshots in steps, lazy propagation, hedges, votes that confirm incarnations, acknowledgements from a read-back lease, floors that are freed before their release commits | Read only |
| New wire fields | No fuzz target's cluster sent `LinkFeedback` or `MirroredMessage`. Two new ones do, but no unedited message has `recovering_users`. Each affected target ran for 1 to 3 minutes, which is 358 to 1,860 runs |

## Review of the stricter checker

A model that wrote neither the protocol nor `src/checker` compared that checker with the definitions and with `a14b530`,
after it had implemented the definitions in [`tests/independent`](independent-check.md#the-revised-measures).
Each tightened rule has a planted test on both sides of its limit.

### Changes by the protocol's author

| Change | Verdict |
|---|---|
| The idle exemptions apply unless demand spans the whole 2 s, as in `a14b530`; later, half of it | Tightened. The first form excused 1.9 s of unserved demand. The literal rule, no demand at all, asks for a grant within a burst of one epoch, and ignoring only the last 5 epochs still failed 4 of 1,000 small seeds, on bursts of 1 to 3 epochs. Demand for over 5 epochs in a row now ends the exemption. That is stricter than `a14b530`, and weaker than the definition |
| `failed_replacement` also if the lost grant started up to 3 epochs after the failure | Tightened. A restore starts in that time, so its withdrawal was excused for a second, also after a fade, which a terminal sees at once. The displacement itself must now be at most 4 epochs after the failure of an access node |
| `failed_replacement` while a failed node has announced grants | Rejected. A cut node that never stops announcing would be a permanent excuse. The 4 epochs cover a failure that cannot have been detected |
| No `overcommit` if earlier arrivals alone left no room before the later one's grant | Accepted. The later one then pushed nobody, and the loss is still judged as `displaced_minimum`, the wait as `unserved_minimum`. It had no test |

### Other places that count less

| Rule | Verdict |
|---|---|
| `leaked_lease` looked only at the epochs of rows | Fixed. The last renewal of a leak that outlasts the run is for an epoch after its end, so a mutation that leaks the leases of 60 users was counted 17 times, and in another scenario never. A terminal also recorded no last renewal if the node fell silent |
| Any failed grant was a failed replacement, even one unit | Tightened: the failed and the remaining grants must carry the minimum |
| A lower rank that enlarges a partial floor passes nobody over | Weaker than the definition, and not fixed. `tests/independent` counts those units, and found no violation in `rain-ramp`, `rain-cell-cut` or `overlapping_faults` |
| An outage that a fade starts is never an `overcommit`, as in `a14b530` | Accepted: no admission caused it, and units that later arrivals then acquire are spare for `unserved_minimum`. `tests/independent` counts it: 115 against 1 in a seed that failed both checkers on three counters |
| Ranks are those that acknowledgements state | Accepted, since only a leader knows the admission epoch. A leader could excuse a preemption by lowering a rank, so `tests/independent` now requires a move or a release for that |
| `no_valid_token` excuses a displacement | Accepted: a floor may end with its authority, which takes 15 minutes without a controller |
| `delayed_map` for `radio_loss` on any node, and for `no_gateway` after a true cut | Accepted. Neither excuses a revocation or a smaller version |
| `preemption` counts a higher rank's faded floors and dedicated copies | Accepted: they fill the beam. Units that its minimum does not need are still spare for the victim |
| Partial floors of waiting users are not spare | Accepted: the design gives them the remainder of a beam |
| The 5 s rule needs whole 5 s without a drop or fade | Accepted: that is the definition |
| An excused displacement is no `overcommit`, except under `preemption` | Accepted: a late map or a failed replacement caused it |
| Units for a user whose last answer is `commit_timeout` are no `overcommit`, unlike in `a14b530` | Accepted: that answer no longer decides the request. `leaked_lease` applies once the user stops asking |
| `leaked_lease` needs a usable access node, and restarts with each request | Accepted: without one the release cannot be sent |

## Review of delayed ranks, handover floors and undecided timeouts

A model that wrote neither the protocol nor a checker reviewed three changes by the protocol's authors, at `58211c5`.
The first two had no test. Both checkers now have the same rules, with planted tests on both sides of each limit.

| Change | Verdict |
|---|---|
| A lowered rank applies 2 epochs after its row, but at once to a displaced user | Accepted. The maps of those epochs can precede the row. The row must now precede the first lost epoch, so no rank that falls after a loss excuses it. Entry into the beam still dates an arrival |
| No `overcommit` if higher ranks that arrived earlier fill the beam in the first lost epoch | Accepted as a rule: the later arrival pushed nobody, and the loss still needs a notice |
| Its implementation in `d8393f3`: only rows of a higher rank mark a later arrival | Rejected. A train enters the beam, preempts with a floor ahead of its handover, and first uses it after its rank has fallen. It then counts as an earlier arrival and excuses itself: a planted history gave no violation. A row whose arrival is no later than the loss must mark its user too. That stricter rule is now in the checker. It found no further `overcommit` in 1,000 small seeds, 138 stored scenarios, `convoy`, `cruise` or `fleet` |
| `commit_timeout` can precede the committed answer, and leaves its request undecided | Accepted. It is an explicit answer, and a refusal after an acknowledgement is still a `lost_admission`. No counter limits how long a user gets only timeouts, with or without units, so read `refused_by_reason` beside the violations |
| A voided acknowledgement is a violation | Accepted: stricter in both checkers |

## Review of retained floors

A model that did not write the protocol reviewed `d895240`. It read both checkers, so the rules that it added to
`tests/independent` are separate code, but no independent reading of the definitions.

### Checks

| Change | Verdict |
|---|---|
| `floors` and `unobserved_preemption` | Tightened. Any radio loss, or the end of any link, made the checker trust every node about that user, even long after a release. A gap now applies to the node of that link, radio loss needs a recorded grant of that node within 1 s, a release ends a floor after 1 s, and the floors must fit beside the recorded ones. `several` 70146, 80037 and 80112 keep all 36 uses. The node is still trusted for the modulation and for which floors are first units |
| Grants of two regions in the last 5 s are a transfer | Rejected: a user that stays in two planners keeps getting grants from both, so that leak excused itself. The user must have changed its region, and the new region's first grant must be in the last 5 s. An idle user has no such grant: small seed 322 fails under both rules |
| Terminals record the floors of evicted links | Removed. Without those rows, 22 seeds with rain and radio loss have the same violations |
| `failed_replacement` for a grant that never worked | Added, for a node that failed at most 4 epochs earlier and a channel that supports the grant. In small seed 71001124 a fade ended at 10.000 s, terminals released their second floor, and the remaining node was killed at 10.010 s |
| The same for `several` 80112 | Rejected. The node was cut at 4.582 s. At 4.890 s user 5474 released the floor with which a plan had restored it, so the link that failed was not the replacement |
| `unadopted_claim` in `several` 70553 and 80037 | Real: a quorum and a path existed. The leader handed over after 3.1 s with syncs of 905 ms, and after 1.6 s of a cut from all satellites |
| Rewritten expectations | They follow deliberate changes and are still exact. `RankReviewerTest` now skips ranks that terminals lower, so `tests/independent` requires each to be within 2 s of an entry into a tile or cell |

### Protocol

| Change | Verdict |
|---|---|
| A release on a contended beam starts up to 0.1 s later | It avoids the check more than it serves waiters. The departed user keeps its units for one more epoch, in which they would otherwise be spare. Without it, `no-fault` 70403 has 3,998 `unserved_minimum` instead of 0, but 582,975 lost user-epochs instead of 582,905; 70265 has 985 instead of 0, and 101,450 instead of 100,879. Of 17 stored seeds with departures, 10 fail instead of 4 |
| A vehicle lowers its own rank | It keeps the promise that a user that moved in displaces nobody. But the rank falls up to 2 s before the move, also for floors in the old tile: in `convoy`, seed 918273, 1,641 of 3,438 displacements were of a vehicle with the rank of a move that was still ahead |
| A restarted terminal ignores an old `commit_timeout` | Accepted. That answer decides nothing, and no clock stops without its row |

### The two checkers on shortages

`tests/independent` was wrong about `overcommit`. It added the units of later arrivals that already used the beam, blamed
first units, and applied a lowered rank without its delay. For `unserved_minimum` it compared ranks only at the ends of a
wait, and freed units in the epoch of their release.

| History | Counter | Python before | Python after | C++ |
|---|---|---|---|---|
| `convoy` 918273 at `1433075` | `overcommit` | 103 | 1 | 2 |
| `convoy` 918273 | `overcommit`; `displaced_minimum` | 85; 3 | 0; 3 | 1; 3 |
| `no-fault` 70575 | `overcommit`; `unserved_minimum` | 12; 6 | 0; 0 | 0; 0 |
| `no-fault` 70341 | `unserved_minimum`; `displaced_minimum` | 304; 22 | 56; 1 | 20; 1 |
| `several` 70146 | `displaced_minimum`; `slow_restore` | 30; 22 | 0; 22 | 0; 0 |

The last difference remains. The two users that the review traced are idle, lose all coverage for 0.5 s while their host
restarts, and get no unit. `src/checker` requires another usable node throughout the 2 s, and the definition only at their end.

## Undecided admissions

`several` 82187 changed a user's terms while its request was pending. Sequence 2 was admitted and sequence 3 got only a `commit_timeout`,
so its grant counted as `overcommit`. Since `1a38cde`, `may_be_admitted` treats a request as undecided until a final refusal of that or a
later sequence. An independent model read the change afterwards, found it justified, and found no hidden violation that terminal records
could prove. It named two histories that would still count a false `overcommit`. Neither has been run or fixed:

- Requests 2 and 3, a refusal of 2, a grant for 3, and the recording ends before the acknowledgement.
- Request 1 times out but commits and gets a grant. After a release, a new request is refused.

## Review of test changes up to `c713709`

A model that wrote none of these changes read them.

| Change | Verdict | Action |
|---|---|---|
| `c713709`: the stale-term test waits for the gateway's clock | Accepted. No assertion changed, and real hosts tell the time | |
| `c713709`: `prerequisite` in mutations | Accepted. Each of the two rules has a test that fails without it, and `leaked_lease` must still detect their joint removal | |
| `594a8f2`: `unrecorded_users` | Stricter: it is limited in time, counted, and no pass | |
| `594a8f2`: a rank after the window's end is not judged | Too wide: a leader could state any future epoch, which is the lowest rank | An epoch over 5 s after its answer is a `lost_admission` |
| `744a28f`: an answer ends the wait of replaced requests | Accepted. The 5 s still count from the earliest request | |
| `1c28a44`: a machine is recognised by its name | Accepted. Its gap is still listed, and replicas without a file count as running, which excuses nothing | |
| A release leaves a request undecided in `tests/independent` | Accepted: `leaked_lease` limits the grants after it | |
| `RankReviewerTest` recognises the leader by its reason | Stricter. It skipped every rank at a tile change, and now requires that of all | |
| `CustomerCluster` repeats a change for 5 s during a recovery | Accepted: the API does so too, and the limit fails the test | |
| `test_layout_issues.py` | Accepted. Both earlier cases are ordinary tests in `test_missed_layout_changes.py`, and the expected failure is a further case | |
| A kill without downtime lasts 1 µs | Accepted. The node did lose its state. Its users now have a link drop and a deadline instead of a displacement | |
| `MoveThatIsReplacedWithinItsEpochSuspendsNothing` | Stricter: the assertion is the same, and the first version could not fail | |
| `FullAreaTest`: headroom within 4, at most 2 overadmitted | Weak. The first limit was raised from 2 after failures, and hides 7% of an area. The second allows the bug that the test looks for, and 5 of 2,000 seeds exceed it. Filling the areas several times before the moves, as `measure_headroom` does, would show whether it can be 0 | No overadmission is allowed now. The headroom's tolerance is still 4 |

### Expectations that `74d53e3` lowered for interference

| Change | Verdict | Action |
|---|---|---|
| A city of 185,000 instead of 200,000 | Accepted: the orthogonal plan must still admit 200,000 | |
| Best-effort headroom of 33 to 60%; dedicated copies at 0.6; 25 passengers instead of 50 | Accepted. They follow the model's lower capacity, and the first two keep both limits | |
| The second wave is compared with an empty forecast of its own tiles | Accepted: the same 90%, against the right reference | |
| `seed_13` needs 70% of the optimum instead of 80% | An exception for one seed. It concerns a missed efficiency target, which the docs state, and the upper bound is unchanged | None |
| Two regressions became orthogonal | Accepted: their originals stayed as known failures. But the orthogonal `departures_leave_spare_units_in_rain` was later deleted, and fails 2 of 3 seeds | It is an expected failure |
| `convoy` lost most of its shortage | Rejected | `convoy-orthogonal` runs in CI. It passed two seeds, at 99.6% availability |
| Seed 1 of all realistic classes was omitted | Rejected | `no-fault` and `several` pass and run again. `single` is an expected failure |

## Review of test changes after `c713709`

A model that wrote none of these changes read their diffs. It ran no test. The corrections were applied later.

| Change | Verdict | Correction |
|---|---|---|
| `9e36843`: the late `apply` test was replaced | Accepted. After the same failed write, the old node and its replacement must both run, now without a repair of the disk | |
| `Restart.RejectsAnInvalidRow` accepts an unknown region | Accepted. A lost split leaves such a row. The new test requires region 0 and the admission, and an invalid user still throws | |
| `968db1a`: `FullAreaTest` allows 55 per area | Eased. After seed 2 failed, its limit rose from 2 to 3 further admissions, and each one that the first fill lacks adds another. It is stricter only for an area that starts with 54 or more. A roamer that has the large minimum only outside coverage is no longer counted | Small minimums fill the remainder, no admission is allowed, and roamers outside coverage count |
| `968db1a`: `test_customers.py` sums over the parts of a region | Accepted. The counts are exact, and splits are enabled again | |
| `968db1a`: it repeats a creation until one reaches the new host | Eased. The first creation had to reach it. The cause of the failure, a slow host, was inferred from the code | Partial: `IssuedUsersTest` asserts the order of the hosts. The end-to-end test still repeats |
| `968db1a`: `token_test.cpp` requests priority 2 | Accepted. No assertion changed, and the old input acknowledged one sequence with two priorities | |
| `968db1a`: the overfill test runs in virtual time | Partly eased. It checks one user's tile and rank every 20 ms, which is stricter, but no longer counts the area's admissions | It asserts that their count is unchanged |
| `b65c3ad`: `idle_coverage_return` and the acknowledged `max_links` | Accepted. They count less, but the promise needs another link, and a user cannot use capacity beyond its link limit | |
| `b65c3ad`: `coverage_return_in_shortage` | Outside the promise too, but wider than its reason: one epoch with a suspension or without a spare unit in the first 2 s excuses a wait of any length | The 2 s restart when a unit is spare |
| `b65c3ad`: `--gateways` | Too wide. A gateway counts as failed if its cut names any satellite, so cutting all gateways from one satellite excuses every access node | Outages are computed per access node |

An independent model tester reviewed two changes of `src/checker`. A second reading of their diffs agrees.

| Change | Verdict | Correction |
|---|---|---|
| `8eb2961`: first units of later arrivals have precedence | Eased. The rule is right, but `add_first_units` infers one on every granted beam for 2 s after any drop, also for a fully served user. That can hide an `overcommit` (read, not observed). Both checkers gave equal counts on 539 simulated histories, of which none had an `overcommit` | Only units that `FloorRecord::is_first_unit` confirms count |
| `bdb328c`: no row is judged by terms outside its window | Accepted, with two gaps. With a sequence above 1, `max_links` is unchecked until 0.5 s after the user's first row in a later window. A grant received before the window skips the entitlement check, which nothing makes if the previous window is missing, or with `--at` | Both are under "Not checked" in `docs/history.md` |

## Review of the checks that lost lines since `918e892`

A model reviewer that wrote none of these changes read their diffs. It ran no test.

| Change | Verdict | Correction |
|---|---|---|
| `cpu_late_map` needs a recorded lag; ledgers of real processes are audited | Stricter | |
| `check_link_slot` ends with the recording; `get_lost_minimum_epochs` | Accepted. No row shows when an open link ends, and the second gives the same epochs | |
| `unrecorded_users`, `may_be_admitted`, the restated link limit, `tests/independent` | The verdicts above stand | |
| `test_api.py` expects 413, `test_rotation.py` a 401, and `check_safety` no withdrawn admission | Stricter, or as exact | |
| `customers.toml` allows splits; further seeds and the class `clocks` in `fault_search` | Stricter | |
| `test_dashboard.py`, `test_growth.py`, `test_protocol.py` | No assertion changed | |
| `test_customers.py` pauses all controllers before it creates terminals | Wrong: it then required the loss of those confirmed terminals | It allows either result. `test_unreplicated_changes.py` shows the loss |
| A stored failure may fail on any counter | Too wide: a new double grant would have been an expected failure | Safety counters other than `overcommit` fail the test. Further violations of the remaining counters do not |

## Review of test changes after `88ec107`

The same model reviewer read these diffs, and ran no test. Changes that only add a test or a check are omitted.

### Checkers that count less

| Change | Verdict | Correction |
|---|---|---|
| `release_after_map` | Accepted as a corrected test: the units of a map that was already sent cannot be granted again. It covers one epoch per release | An uncounted use at the end of a run was removed. Both checkers have planted tests, and `prompt_release_of_departures` is its mutation. Its author ran only an equivalent edit, which gave 215 violations |
| No `overcommit` for a beam whose loss changed nothing | Accepted. The beam that cost the minimum is still judged, as is one that would have served it | `tests/independent` got the same three planted cases |
| A customer's exit from a cell lowers its rank | Accepted. As proposed, a fade or a retirement would also have excused a lower rank | The customer must have moved in that epoch |
| `tests/independent`: restated ranks, serving copies, lost coverage, replica recovery, replicas without a gateway, splits that are no move | Accepted. Each is a documented rule, with planted tests on both sides | |
| `tests/independent`: syncs of 2 s remove a quorum | Too wide: it stopped every clock, although answers and claims need no disk | It applies only to `unadopted_claim` |
| An access node that was paused at a rotation needs no record file | Accepted for histories of earlier programs. It also excuses a lost file of that node for the whole segment | It is under "Not checked" in `docs/history.md` |

### Tests

| Change | Verdict | Correction |
|---|---|---|
| `TwoRegionsCannotSpendTheSameFailureHeadroom` | Accepted. Over 10 admissions on each side passed only because both regions admitted the same capacity. Only `LeaseTest` still has access nodes arbitrate | The sum must be 22 to 28, instead of the proposed 21 to 30 |
| `OnlyTheFirstChangeWaitsForARegionWithoutAQuorum` stops both regions | Accepted. Its limits required a confirmation without a copy beside a working region. That case now allows 3 s and 1 s instead of 2 s and 50 ms | |
| `LeadersWithoutACommonAccessNodeAdmitNoMoreThanFits` | Accepted. The lock's holder may admit all that fits, and the capacity assertion is unchanged | |
| `RepetitionWithAnEarlierEpochAdvancesTheAdditions` adds its satellite between two slots | Accepted, but it lost the only repetition in the same slot with an earlier epoch | That input is a further case |
| `convoy-orthogonal` became an expected failure | It accepted any number of `overcommit` | It is an ordinary test again. It passes through a change of timing, so no test shows [its bug](bugs/confirmation-blocks-a-replacement.md) |
| `departures_in_a_shortage` became an ordinary test, then an expected failure again | Accepted. It shows [another bug](bugs/guaranteed-replacement-is-withdrawn.md), and `CounterTest` still requires no `unserved_minimum` | |
| Two planted tests of `tests/independent` release earlier | Accepted: they follow `release_after_map`, and keep both sides | |
| Expected failures became ordinary tests | Accepted. Those of `status` and of a move out of a cell wait 120 s instead of 3 s; `CellMoveTest` keeps 3 s for the second | The test of a higher minimum also asserts the new rate |

## Review of test changes after `59cd28f`

A model reviewer that wrote none of these changes read their diffs, and ran no test. Changes that only add a test or count more are omitted.

| Change | Verdict | Correction or limit |
|---|---|---|
| A claimed grant under term 0 is no `stale_term` | Accepted: it carries no controller's term. As proposed, it also excused a node that had a term | The incarnation must have accepted no plan. `check` judges all but a node's last record file only between their first and last plan. `no_term` remains wider than the system needs |
| `no_replica_path` | Accepted: nothing that can answer is reachable. Both checkers have planted tests on both sides | The 5 s start again whenever a path returns |
| A majority of emptied disks is no quorum | Accepted: it is the documented rule | It also stops the clocks of claims and overdue answers, and lasts to the end if `recover` yields no leader |
| Deletion of the expected failure of shifted rows | Rejected: the rows are still misread, and a warning is no fix | The test stays |
| `test_apply_replaces_all_access_nodes_and_moves_a_gateway` | Accepted: the old bound ignored the wait for a slot switch, which the same commit documented | Grants may end up to 63 epochs later. No satellite is required to retire exactly at the switch |
| `RepeatedReleaseEndsTheLeasesBeforeItCommits` releases on the other cell | Accepted: no promise names the cell | It and the test before it check both cells |
| `test_added_node_protection.py` became an ordinary test | Too weak: a refusal with a later admission passed | It judges the first answers again |
| `test_fallback_copies.py` became an ordinary test | It had two races | It waits for the copy and for its merge. The older settings shown meanwhile are an expected failure |
| Expected failures of the mark `unprotected` became ordinary tests | Accepted. They wait 120 s instead of 12 to 45 s | The `ProtectionMark` tests keep deadlines in virtual time |
| `SingleLinkFloors` was deleted with the relocation that it tested | Accepted: that change made `notice_follows_a_confirmation` fail | The `overcommit` that it exposed has no test of its own |

## Review of the corrections of intermittent test failures

An independent model tester read these diffs, and accepted all.

| Change | Remark |
|---|---|
| `check` skips a row after the window's end that names an unknown region or access node | It applies to every window, not only to crashed segments. Only the region of a plan is planted on both sides |
| `kill_launcher` waits for the launcher's lock | No assertion is lost. The wait has no timeout of its own |
| `test_one_stream_follows_a_fleet` runs without splits | A split ends every stream, so the test raced with documented behaviour |
| Prepared test clusters have their own address and ports | They asserted nothing about the ports |
