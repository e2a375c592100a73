# Checking the product from outside

## Problem

The product and its checker were written together, so one misreading of a promise could be in both. Passing tests
also do not show that a test would fail without the rule that it is meant to protect.

## A second checker

`tests/independent` was written in Python from the promises and the docs, by an author who had written none of the
product. `src/checker` was first opened to explain the last disagreement below. Every check has a planted violation,
and most have a passing twin just inside the limit.

Deadlines are checked on dense per-user arrays with one element per epoch. That is slow but easy to read, so the
command takes user ranges. Safety checks are sorts and joins over all rows.

| History | Result |
|---|---|
| `overlapping_faults.toml` at `baseline`, simulated and on processes | Both checkers found `unserved_minimum`, 1 and 8 times, and counted 12,096 and 10,488 lost user-epochs |
| `zanthe.toml` at `baseline`: 2 million users, 13.4 million grant rows | No violation. The 280,000 users in the ranges with outages lost 4,342 user-epochs, as in the report |
| A 42 s run of that size, deadlines for 40,000 users | No violation; 260 core-seconds and 3.6 GiB on a saturated 32-core machine |

The violations were real. Minimums of 8 Mbit/s filled a place; then rain, a satellite cut and a failover overlapped.
In one run the users served fell from 131 to 62 of 132, while two usable beams were under 20% full. After the
planner's handling of shortages was fixed, the unchanged scenario passed both checkers, simulated and on processes.

Disagreements:

| Finding | Cause | Decision |
|---|---|---|
| 170 grants without a link | An error in the new check. A link that replaces another starts with its grant's first epoch, not when the map arrives | Compare the grant's epochs with the link |
| 1,753 lost user-epochs against 1,748, of 344,691 | Two partial grants, one of them a protection copy, added up to the minimum. The report adds them for availability but not for delivered traffic | Availability is defined on all working grants, so the new check now adds them too, and prints how many epochs depend on it |

The product's checker later gained exceptions for disks too slow for a quorum, access nodes that reach no leader, and
interruptions too short for an idle terminal to notice. The second checker has none of them.

## Using several cores

Each safety check compares only rows of one access node or of one user, so it runs unchanged on partitions, in forked
processes. For 31.5 million grant rows and the deadlines of 30,001 users, on a saturated 32-core machine:

| | Wall time | Core-seconds | Largest process |
|---|---|---|---|
| One process | 753 s | 485 | 8.6 GiB |
| `--jobs 4` | 190 s | 424 | 5.3 GiB |
| `--jobs 8` | 101 s | 411 | 5.8 GiB |

Comparing the outputs showed that the first version lost the workers' count of link drops. The tests now use two jobs.

## Mutations

All 11 are detected. Writing the list exposed a gap: no test looked at `fdatasync`, and killing a process cannot,
because the page cache survives. `tests/disk_sync` now redirects the sync calls at link time to a model of power loss.

## Fuzzing

A node discards an invented message at its session or term check, so the message targets edit the traffic of a running
in-process cluster. That costs speed: 7 to 10 runs per second on the saturated machine, against 500 to 13,000 for
most file targets. The first version made two or three edits per run and found nothing in 448 runs. With an edit every
few messages, the first failure came after about 130 runs.

| Finding | Decision |
|---|---|
| Signed overflow in the review delay of a user without any candidate | Fixed |
| Undefined conversion of a huge number in `scenario.bin` | Fixed, and in `run.json` |
| A replica stops when its leader commits an entry that does not decode | Kept: skipping it could lose an admission, and Raft assumes honest members. The target no longer edits log entries |
| Malformed Raft messages were dropped but not counted (seen while reading that code) | Fixed |

Each target has run for only 20 s to 12 minutes, the message targets for about 2,400 to 8,000 runs each.

## Sanitizers

ThreadSanitizer cannot see the synchronization in Debian's TBB. Suppressing stacks with TBB frames passed one run of the
small cluster and failed the next, in which the worker's stack could not be restored. TSan builds now limit TBB to one
thread.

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

## The check at `de97f41`

A model that wrote none of the product's protocol or checker code listed the promises again, from the requirements and `docs/`.

| Promise | Evidence |
|---|---|
| No unit has two users; stale terms are rejected | `double_grant`, `stale_term` |
| An acknowledged minimum is never refused, lowered, forgotten, or unserved for 2 s beside spare capacity or without a notice | `lost_admission`, `unserved_minimum` |
| Versions only rise, and each has one content | `version_regression` |
| A working grant follows a drop within 2 s | `slow_restore` |
| A request has one answer within 5 s, and a refusal has a reason | `unanswered_request`, `invalid_answer`. The second has no exception for `commit_timeout` |
| No overcommitment or displacement; at most `max_links` links | `overcommit`, `link_limit` |
| Admissions fit after one failure, and above the best-effort floor | Not checked here: it needs future orbits. `tests/admission_bound` covers the first |
| A refusal has a retry delay; a suspended minimum resumes before a newcomer | Not checked here |

One run on 1,456 processes, with a random seed:

```sh
skylease run scenarios/zanthe-faults.toml --seed 105731 --output out
/usr/bin/python3 -m tests.independent out --users 110000-139999 --users 1150000-1159999 \
  --users 1590000-1599999 --users 1640000-1649999 --users 1700000-1709999 --jobs 8
/usr/bin/python3 -m tests.independent out --users 1666000-1667999 --jobs 3
```

| Check | Scope | Result |
|---|---|---|
| `skylease run` | 2 million users | Valid, with a p99.9 generator lag of 10.7 ms. No violation; availability 99.99614%; one missed epoch |
| Independent, safety | All 30,836,945 grant rows | No violation |
| Independent, deadlines | 70,000 users and 44,728 link drops. Of the 295,535 users with a link to an access node when it failed, these ranges have 35,473 | No violation or disagreement |
| The same, around the slowest restore | 2,000 users and 696 link drops | No violation or disagreement |

The slowest best-effort restore in the report is 45.1 s. A satellite was killed at 46.091 s, and a train that it served
was in a tunnel from 46.1 to 91.1 s. Its users had a grant at 91.2 s. No access node was usable meanwhile, so no promise
was broken, but `restore_ms` includes time without coverage that begins after the drop.

### Fuzzing of the new inputs

No target reached `overdue_requests`, the queue of undecoded uplinks or `parse_network_excerpt`. `stalled_controller`
and `network_excerpt` now do. Writing the second exposed that the excerpt counted a field of another wire type as a
satellite or cell, which is fixed. A minute of each found nothing more: 819,094 runs of the excerpt, and 324 to 702 of
each message target.
