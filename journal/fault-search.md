# What the fault search found

The goal was 100,000 consecutive clean seeds. The failure rate fell from 7.4% to about 0.001% of fresh seeds. No seed ever had a double grant, a stale term, a version regression, a link limit violation
or a crash. The generator was only widened: policies, both restore switches, and several hosts.

| Code | Seeds | Failed | Simulated hours | Faults |
|---|---|---|---|---|
| `6f8cbd1` | 1 to 1,500 | 111 | 7.5 | 6,715 |
| After clocks, uplinks, the overload floor leak and checker corrections 1 to 4 | 1,501 to 9,500 | 37 | 40 | 35,859 |
| After one-way cuts, the first shortage fixes and correction 5 | 1 to 100,000 | 53 | 500 | 450,227 |
| `81fab25` | 200,001 to 300,000 | 34 | 500 | 448,529 |
| `02b5558`, stopped early | 30,000 from 300,001 | 8 | 150 | not summed |
| `7ed017f`; many fixes were made for seeds of this range | 1 to 100,000 | 14 | 500 | 450,227 |
| `e9b1d9a`, stopped early | 23,000 from 1 | 0 | 115 | not summed |
| `24026fd`, stopped early and started again with more jobs | 13,000 from 1 | 0 | 65 | not summed |
| `24026fd` | 1 to 100,000 | 1 (53,210) | 500 | 450,227 |
| `4d94a2e` before its last rebase | 1 to 100,000 | 1 (49,239) | 500 | 450,227 |
| `a6253cc` before its rebase, stopped early | 8,000 from 1 | 0 | 40 | not summed |
| A rejected version of `c89ef55`, stopped early | 5,000 from 1 | 0 | 25 | not summed |
| `c89ef55` before its rebase | 1 to 100,000 | 1 (32,722) | 500 | 450,227 |
| `de97f41` | 1 to 100,000 | 0 | 500 | 450,227 |
| `de97f41` | 5,000,000 to 5,099,999 | 2 (5,023,636 and 5,030,265) | 500 | 450,368 |
| `f0c76f7`, at 85% of the limits | 60,000 from 20,000,000 | 0 | 300 | 270,320 |
| `217165c`, at 85% | 100,000 from 21,000,000 | 0 | 500 | 449,584 |
| `ed14a63`, at 85% | 60,000 from 22,000,000 | 1 (22,051,257) | 300 | 269,927 |
| `c949485`, at 85% | 300,000 from 30,000,000 | 3 (30,088,121 and 30,142,297; 30,102,057 only up to 95%) | 1,500 | 1,349,577 |
| `bcfdd5b` | 200,000 from 40,000,000 | 1 (40,131,366) | 1,000 | 899,742 |
| `bcfdd5b` | 1 to 100,000 | 1 (99,033) | 500 | 450,227 |

Most of the first step is checker correction 1, not a change to the system. Fixes were made in batches, so
each is attributed to a replayed scenario and has no rate of its own. Of seeds 1 to 120, 18 transfer a user
between regions. Classification became fast once the search removed every fault that a failure did not need.

## Bugs

The scenarios are in `tests/fault_search/regressions/`. They replay exactly on the code that failed; later
changes of timing can move a scenario off the path that it once exercised.

| Symptom | Cause | Fix |
|---|---|---|
| No service for 6 s or more after all gateways restarted with a wrong wall clock | They outvoted the access nodes, which went silent | A restarted clock calibrates against those that kept running |
| A leader planned for a time 60 s ahead | Controllers agreed on a wrong time while no gateway answered, and could only slew | A calibrating controller steps, and a leader then ends its term |
| No answer or grant beside a working cell | Terminals tried dead satellites one timeout at a time, and shared one route | Probes to all nodes in view; early repeats |
| A leader that sent but did not receive kept leading | Its fences and retransmissions suppressed every `Hello` | They now cause one |
| Six handovers in 4 s | Nodes that heard no gateway sent `Hello`s that no leader could answer | They send none |
| A request was not repeated for 5.4 s | A receipt postponed a queued request, and no timer was set | The timer is set when the row is dequeued |
| A grant to a user who was never acknowledged | A suspension notice overtook the answer and was recorded as one | A terminal ignores notices until it is admitted |
| A transferred user lost all links (found by `TransferTest`) | A new leader dropped it although the redirect had been lost | The 3 s departure starts again |
| An idle user's one unit carried nothing | A second, unnoticed cut covered that epoch | The unit is kept for 5 epochs |
| No reaction to a pause over 200 ms or a cut over 300 ms | The timeouts were slightly longer | A skipped map or `gateway_overdue` starts a recovery |
| A user alternated between a dead node and a new one | The node died before its first map, so it was never reported lost | An underserved user avoids an unresponsive node |
| Suspended in rain beside spare capacity | The signal bound over 6 s and the 0.25 dB rounding cost one CQI | Exact signals for users in a shortage |
| Under the minimum without a notice | The plan fitted but the grant did not | The terminal reports a shortfall |
| Planned floors unmet or hidden | Restores held floors that no leader knew | Planned floors preempt them |
| A floor waited 3 s for units | Fragmentation, or a full range list | Compaction after a bounded wait |
| Floors moved in circles | Stale loads of other regions; exchanges between full beams waited 8 epochs | Working floors stay; fresh loads; immediate exchange |
| A new leader broke grants in rain | It planned for clear sky before the first report | It waits for the report |
| A restart and a failover together took 2.1 s | The session began only after the start-up silence | It begins during it |

Two fixes had bugs of their own: preemption leaked a floor to the wrong beam, and kept floors could be
planned on four links. Early repeats, and planning before a failover has settled, apply only below 1,024
rows in flight and 256 urgent users. The search therefore does not show that a large storm meets the same
deadlines.

## Corrections to the checker

Each loosens a check, and each has a near-miss test in `tests/checker/deadline_test.cpp`.

1. An idle user is owed no grant after an interruption that its link survives: a pause of at most 200 ms,
   or a cut of at most 300 ms. These can fall between two messages. The first proposal exempted 300 ms of
   any kind, which included short kills and interruptions that the terminal had detected.
2. A disk with syncs of 1 s or more does not count toward a quorum, because an election needs two in a row.
3. A quorum of all replicas needs every pair connected, because any of them can have the newest log.
4. The clocks do not run on an access node that is cut from every replica with a quorum.
5. An idle user is owed no grant for a link that was removed within 300 ms of its drop.
6. A request counts in `unserved_users_at_end` from an age of 2 s, not 1 s. Its deadline is 5 s, and a
   reservation that is retried takes over 1 s without any fault.

### Review

A model that had not written these six compared them with the definitions of the violations.

| | Finding | Action |
|---|---|---|
| 1 | A deviation: the definition has no exception for short interruptions. A terminal could see some as a late map or a missed probe, but cannot tell them from a lost datagram. It affects no minimum and no user with demand throughout | Kept; [report.md](../docs/report.md) states it |
| 2 | Too wide. A slow disk delays an election, but a leader in office plans without a sync | No excuse while a leader plans |
| 3 | It describes the quorum, and applies only to several failures at once | Kept |
| 4 | Too wide. A restore on a held link needs no leader. The rest is impossible without a plan | `slow_restore` counts such a link |
| 5 | The link ends before its drop can be detected, and only idle users are affected | Kept |
| 6 | Not a violation counter, and still stricter than the 5 s | Kept |

The stricter checks cause 4 of the 9 failures in seeds 50,001 to 100,000: two each of
`new_demand_on_a_node_without_a_leader` and `answer_waits_for_a_slow_disk`. A restore for new demand after
a report timeout fixed the first.

### The answer clock under a slow disk

Correction 2 was tightened because a plan needs no sync. An answer does need one. In
`failover_precedes_two_slow_syncs`, one of three replicas is cut off, and 0.8 s later the syncs of another
start to take 2 s. The request has spent 1.3 s on two reservations and a failover when its entry is appended,
just after a sync began that nobody can yet know to be slow. It is durable 4 s later, and the answer took 5.25 s.

| Option | Result |
|---|---|
| Faster failover, uplinks sent again to the new leader, no delay for the answer to an old request | `answer_waits_for_a_slow_disk` passes 40 of 40 values of `run.seed` at a 4.5 s limit, with the unchanged checker; 9 passed before. It does not help here |
| Refuse without a ledger entry while commits stall | Not built. The appended entry can still commit, which gives one sequence number two answers |
| Restart the clock when the disk recovers, as for a lost quorum | Not built. It would excuse more than the disk explains |
| Pause the clock for at most one sync, while several failures make every quorum need that disk (`76a2a19`) | Reverted |

A model that did not write the pause reviewed and rejected it:

- The 5 s clock has one exception, for a region without a quorum. This region has one: it elects a leader, plans,
  and commits the late answer through the slow disk. The checker runs the 2 s clocks and reports no `no_quorum`.
- The disk explains 4 s. The other 1.25 s are the system's own, so a faster system could pass.
- No system can pass if a needed disk's syncs take over 2.5 s. The generator draws at most 2 s, and a pause of one
  sync would not cover every longer one either.

The system's share was then shortened. Cells are failures in 40 values of `run.seed`, of that scenario and of
`repeated_request_misses_the_first_slow_sync` (seed 2,201,975).

| Change | First | Second |
|---|---|---|
| Reservations wait for no periodic pass; access nodes also repeat receipted uplinks to a new leader | 13 | 18 |
| The same, and a term's first flush waits up to 400 ms for reservations in progress (chosen) | 0 | 9 |
| The same, but it always waits 400 ms | 0 | 12 |

A longer wait gathers more entries than one datagram holds, and a follower starts its sync with the first. The
second scenario is a known failure. Reserving before the first commit would save another 150 ms; it is not built.

## Failovers, silent satellites and clocks

Nine scenarios without full beams were each replayed with 40 values of `run.seed`. 283 of those 360 runs
failed before the following changes and none after. They were made together, so none has a rate of its own.

| Scenario | Failed of 40 | Cause | Fix |
|---|---|---|---|
| `two_leaders_fail_during_one_restore`, `first_successor_is_isolated` | 40, 40 | A replica without a gateway won the election, and noticed only from `Hello`s, 600 ms or more later | Replicas probe gateways; an isolated one ranks last, or hands over after 300 ms |
| `isolated_replicas_exchange_leadership` | 27 | Two replicas that received but could not send handed over to each other until the cut ended | An isolated follower passes on no `Hello` |
| `successor_reaches_no_gateway` | 40 | The name was a wrong guess. Access nodes answered the new leader through the one gateway that was cut | They use the gateway that delivered the fence |
| `replica_restarts_during_a_transfer` | 36 | A transfer failed and the isolated leader won again, probably because it had appended a barrier | No barrier during a transfer |
| `leader_is_cut_from_the_last_node` | 39 | The handover waited for four `Hello`s | Three, if no reply is late |
| `new_leader_never_knew_the_lost_link` | 12 | Its user waited for the periodic pass | Up to 128 such users are urgent |
| `most_satellites_fall_silent` | 9 | A kept link on a silent node counted as planned service, so its user never asked for another | It is reported as lost |
| `every_clock_restarts_wrong` | 40 | No node had cluster time | Terminal hosts are the last time source |

A leader that loses its quorum also tells its followers, and a leader that was just replaced ranks last.
Reports of unserved users are repeated every 50 ms at small counts.

`two_elections_on_a_slow_relay` and `each_replacement_link_fails` still missed the 2 s, by 29 and 122 ms. Both
have `restore_leases` off, and three or four faults in sequence that must each be detected by a timeout.
`rolling_kill_follows_a_user` is of the second kind. In `reordered_replies_hide_a_short_cut`, a hold of 360 ms
goes unnoticed, probably because replies that were delayed by 150 ms arrive during it.

In `restarted_node_cannot_hear_the_leader`, a node without leases sent no `Hello`. Probes by suspended
terminals reduced its failures from 11 to 2 of 20 values of `run.seed`.

[timeout-chains.md](timeout-chains.md) has the later changes, with which all of these pass.

[shortages.md](shortages.md) has the fixes for full beams, and what they leave.

## The last failures of seeds 1 to 100,000

Each of three searches of seeds 1 to 100,000 after `e9b1d9a` failed on another seed, because every change shifts the timing of all of
them. Each minimized failure was therefore replayed with 40 or 200 values of `run.seed`, which often showed further causes.
So did replaying all regression scenarios with 40 values on `24026fd`: two of them failed.

| Scenario | Cause | Fix | Failed before, after |
|---|---|---|---|
| `most_gateways_find_no_running_clock` | Only one of three restarted gateways relayed for an access node. The others outvoted it for 2 s | A clock that has found a running one ranks above those that have not | 9, 0 of 40 |
| `successor_is_cut_from_the_third_node`, `hello_gets_no_offer_during_an_election` | `Hello`s were dropped during an election, and a handover then needed two more | Unanswered first fences count; replicas answer and keep a `Hello` | 8, 0 of 40; 2 with only the first fix |
| `congested_host_hides_a_failed_restore` | A host with many silent nodes told the leader nothing for 1.2 s, although the restore got too few units | The third attempt reports the link | 7, 0 of 40, with the next two |
| `earlier_restore_hides_the_planned_floor` | A partial restore was kept until the next one worked | It is kept only while the minimum is carried | |
| `moving_user_needs_the_exact_cell_signal` | The allowance for travel cost one CQI | A suspended minimum gives it up | |
| `best_effort_link_has_room_for_the_floor` | A minimum kept its floor on a full beam while best-effort units on another carried it too | The floor moves there | 4, 2 of 40 |
| `preempted_restore_hides_the_planned_floor` (49,239) | A restore with a margin was cut to the planned units, and kept its lower modulation | It is undone | Only its own `run.seed` |
| `user_outside_the_last_cell_holds_a_floor`, `unreported_user_holds_an_unused_floor` | The leader kept the withheld floors of users that it could not plan | It removes them | 2, 0 of 200; 1, 0 of 40 |
| `admission_follows_expired_leases` (32,722) | The leases of a region without a quorum expired, and another region admitted a minimum onto their units | The node signals a shortage | 9, 0 of 40 |

The first version of the move to a best-effort link cycled: the plan at the end of the handover moved the floor again,
and the next one moved it back.

### New admissions during a failure

A newcomer whose reserved floor fails before its first grant competes with the earlier minimums of the same failure. If
it wins, that is an `overcommit`. If it waits, it waits beside spare capacity, and a further fault can take it past 2 s.
Cells are failures in 200 values of `run.seed`, of `lost_answer_follows_a_displaced_restore` (A), `rain_voids_a_first_floor` (B),
`new_admission_races_displaced_minimums` (C, seed 53,210) and `served_newcomer_waits_in_rain` (D). Empty cells were not
measured. Rows are cumulative, except for rejected ones.

| Change | A | B | C | D |
|---|---|---|---|---|
| None | 5 of 40 | 0 | | 6 |
| Only beams with ample room until a floor is confirmed; a failing link repeats the request | 5 | 2 | 3 | |
| Rejected: planned floors do not preempt a served restore on a standby | 21 | 2 | | |
| Only beams with ample room for 1.5 s | 4 | 0 | | |
| Also room for the shared copies | 3 | 0 | | |
| Rejected: a floor that has moved is given up when a shortage begins | 3 | 0 | 3 | |
| Without a confirmed floor, 0.9 s of waiting for any beam over 10% reserved | 2 | 0 | 1 | |
| Unused floors are removed and preempted restores undone, as above | 0 | | | 25 |
| Rejected: 0.9 s instead of 1.5 s after a confirmed floor | 11 | 1 | 1 | 5 |
| 0.9 s instead of 1.5 s unless a node has failed | 0 | 0 | 1 | 3 |

The wait is a trade-off and not a proof: in seed 5,023,636 it delays a first grant into the next failure.
Ordering all floors of a beam by their admission time would need one arbiter for
all regions. [probation.md](probation.md) describes what replaced the wait. [README.md](../tests/fault_search/known_failures/README.md) lists what still fails.

## Failures of fresh seeds

Once near misses were rare, the remaining failures were no tail of one distribution: of 520,000 seeds that were checked at 85% of the
limits, three failed at 100% and one more at 95%. Each had a cause of its own. [probation.md](probation.md#beams-that-copies-fill) has the first.

| Scenario | Cause | Fix | Failed before, after |
|---|---|---|---|
| `late_member_voids_a_confirmation_round` | After all replicas restarted, the first answer of one that had not voted voided the pending round. Restarted satellites then waited for a commit on a slow disk | The leader starts another round | 39, 0 of 100 |
| `evicted_links_hold_floors_without_a_leader` | A region without a quorum kept floors on links that their terminals had evicted | Hosts name such links as unused | 28, 0 of 100 |
| `departures_keep_units_spare` | About five minimums left per second, and each floor stayed spare until its release had committed | The leader frees it at once while minimums wait | 15 of 200, 19 of 1,000 |

Options for the last one:

| Change | Failed | Kept |
|---|---|---|
| Floors of 100 units or more defragment a nearly full beam at once | 13 of 200 | no |
| A: one-epoch renewals when floors of 100 units or more change in a shortage | 17 of 400 | no |
| A, and suspended users in order of the units that they need | 7 of 200 | no |
| Every release frees its leases before its commit | 0 of 400 | no; a deposed leader would revoke leases, which a test forbids |
| B: a release does so only while minimums wait | 19 of 1,000 | yes |
| B, A and the defragmentation | 6 of 1,000 | no; the cost under late maps at full size was not measured |

Why freeing every release early did so much better than B is unknown. It also changes the timing before the faults, so part of the
difference can be chance. With departures that are frequent enough, only rotating the suspension among minimums would bound the wait.
