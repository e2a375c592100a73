# Chains of timeouts

## Problem

About 1 in 10,000 fault search seeds missed a time limit without any shortage. Each had three or four faults in
sequence. Traces of all datagrams about one user showed where the 2 s went, at 70 to 80 ms of relay delay:

| Step | Time |
|---|---|
| A terminal detects a lost link | 210 to 400 ms |
| A report through a dead node times out | 300 ms |
| Leader killed to first plan: last heartbeat, timeout, pre-vote, vote, fence | 780 ms |
| A node that the leader cannot reach causes a handover | 1.2 s, and not within 2 s of an election |
| A node finds that its gateway cannot send to a new leader | 900 ms |
| Plan to first grant | 120 to 220 ms |

Failures are too rare to compare changes by. Two things made them frequent: `--limit-percent`, and a temporary
variant of the generator with 5 to 8 faults, 90% of them overlapping, more cuts, slow relays and disabled restores.
On its seeds 10,000 to 15,999 at 80%, the first batch of changes took the failures from 26 to 10.

## Changes

Each row disables one change in the final code. Cells are failures in 40 values of `run.seed`, at limits of
80% / 70%. The scenarios are `two_elections_on_a_slow_relay` (A), `each_replacement_link_fails` (B),
`rolling_kill_follows_a_user` (C), `leader_cannot_send_to_the_replacement` (D) and
`gateway_cannot_send_to_the_new_leader` (E). Before all changes they failed 40, 8, 31, 20 and 11 times at 90%.

| Disabled | A | B | C | D | E |
|---|---|---|---|---|---|
| Nothing | 0 / 0 | 0 / 0 | 0 / 39 | 0 / 1 | 0 / 0 |
| The pre-vote overlaps the election timeout | 0 / 0 | 0 / 0 | 0 / 38 | 0 / 1 | 0 / 0 |
| A candidate reads leases with provisional fences | 8 / 9 | 0 / 0 | 0 / 39 | 0 / 10 | 0 / 0 |
| A leader plans before its first commit | 28 / 28 | 0 / 0 | 0 / 40 | 0 / 21 | 0 / 1 |
| Repeated reports alternate between nodes | 0 / 0 | 0 / 0 | 0 / 40 | 0 / 1 | 0 / 0 |
| Early copies through other gateways | 0 / 0 | 0 / 0 | 0 / 39 | 0 / 1 | 1 / 2 |
| Without restores, standbys get units after a loss | 0 / 0 | 0 / 2 | 40 / 40 | 0 / 1 | 0 / 0 |
| A handover needs two `Hello`s, not three | 0 / 0 | 0 / 0 | 0 / 39 | 1 / 34 | 0 / 0 |

Two changes gain nothing in these scenarios, whose faults have fixed times. The early pre-vote moved the median
election from 481 to 428 ms over 20,000 kills. Its cost is that a leader is now replaced after 290 ms of silence
at any delay, where it had 250 ms plus a round trip. Alternating nodes removed the 300 ms report timeout from traces,
but has no measured rate. Three more were measured by themselves:

| Change | Scenario | Failures in 40 |
|---|---|---|
| A further loss resets the avoided nodes | `returned_node_replaces_the_third_lost_link` at 85% | 29, then 0 |
| A kept link that was reported as lost is no service | `kept_link_hides_a_dead_replacement` | 10 at 100%, then 0 at 70% |
| Plans of a small, urgent pass take two gateways | Seed 2,118,110, minimized, at 85% | 26, then 15 |

Two seeds of the variant showed bugs. An idle user's only link stayed on a node that had died before its first map
(`only_standby_dies_before_its_first_map`). A user followed its tile's choice of uplink although it alone heard a working
node (`one_user_of_a_tile_hears_the_last_node`).

These changes were not measured by themselves: a restarted replica yields to a voting majority; all members together confirm a round; an access
node announces a cut that reordering hid; old requests are repeated every 320 ms.

## Why a provisional fence does not raise the term

A candidate can lose to one with a lower term. If its fence raised the access node's term, the winner would be
stale there until it learned of a term that perhaps no running replica has. The fence therefore only opens a session.
`specs/fencing.pml` includes it.

## What failed

- **Planning early only without unapplied entries.** It is exact, but near misses remained in which the new leader
  had such entries. A voting leader now plans at once, and only requests wait.
- **That change had a bug.** Reports of users whom the first commit would add were acknowledged and dropped. With a
  slow disk, a moving user had no link for 4.9 s. They are now applied again after the commit.
- **Handovers on a follower's word.** At ten times the full size, 30 leaders handed over because of merely slow nodes.
  The leader now takes the same round-trip test as its followers, and the required evidence grows with its sessions.
- **Probing all idle sessions when one becomes unresponsive.** It should keep users from being moved to dead nodes in
  turn. It improved none of three scenarios with mass failures, and was removed.

## Hedging

One fresh seed in 100,000 still failed, and about half of the near misses at one limit also failed at the next 5%. To move
that whole tail, a second temporary generator drew 5 to 8 faults at most 0.7 s apart, in runs of 11 s without 40 Mbit/s
minimums. Cells are seeds that miss a 2 s limit at the given percentage. Each range after the first was fresh.

| Code | Seeds | 70% | 80% | 100% |
|---|---|---|---|---|
| `ab50ae9` | 12,000 from 7,000,000 | 11 | 7 | 1 |
| Hedges, urgent uplinks and the first failover changes | 30,000 from 7,012,000 | 11 | 7 | 2 |
| Also the relay, and service before the first commit | 40,000 from 7,050,000 | 9 | 0 | 0, and [one `overcommit`](stalled-commits.md) |
| Also `known_term`, and reviews on overdue maps without restores | 60,000 from 7,100,000 | 8 | 2 | 0 |

The later rows include concurrent changes to shortages, probation and the start-up silence. Each change was then
disabled by itself, on 97 minimized near misses with four new values of `run.seed` each. Those scenarios guided the changes,
so they are no unbiased sample. Cells are failures in 388 runs.

| Disabled | 60% | 70% | 80% | 100% |
|---|---|---|---|---|
| Nothing | 103 | 34 | 5 | 0 |
| Hedges | 119 | 51 | 12 | 0 |
| An overdue map is reported as a loss | 129 | 52 | 8 | 0 |
| Urgent uplinks take two gateways | 108 | 35 | 4 | 0 |
| Urgent `Hello`s | 120 | 43 | 2 | 0 |
| An elected leader's grace follows its vote | 106 | 38 | 9 | 0 |
| A transfer leaves a silent or slow successor | 104 | 35 | 6 | 0 |
| The vote confirms incarnations | 107 | 42 | 9 | 0 |
| Replicas relay for each other | 107 | 36 | 6 | 4 |
| Reports from during the vote do not wait for the first commit | 109 | 35 | 6 | 0 |
| Service from unapplied entries | 101 | 33 | 5 | 0 |
| `underserved` at once after a new term | 104 | 33 | 5 | 0 |
| A restarted leader plans before its first commit | 103 | 33 | 5 | 0 |
| The term's first entry is the voters' barrier | 104 | 35 | 5 | 0 |
| A candidate refuses pre-votes | 103 | 34 | 5 | 0 |
| All of these | 211 | 125 | 33 | 4 |
| `ab50ae9` | 225 | 144 | 41 | 4 |

The last five single changes show no gain here. Each removes a wait seen in one trace, whose timing other seeds do not repeat.
The first of them fixes `acknowledged_user_waits_for_a_slow_first_commit`, which broke the full limit.

The far tail came less from long chains than from single long waits:

| Wait | Cause |
|---|---|
| Until a cut healed | The only replica that reached a majority had an older log. Copying logs to a candidate would change Raft's rules, so messages are relayed instead |
| Two slow syncs | A new leader ignored the reports of an acknowledged user whose entry it had not applied |
| 2 s | The only replica that reached an access node had just led, and could not return |
| 1 s each | An elected leader that heard nobody had the grace of a first start. A transfer waited for a dead successor, or one with a full disk |
| 3 s | A held time response from before a gateway's restart marked the samples of its new, wrong clock as calibrated. Access nodes fell silent |
| 0.8 s | Feedback on a superseded copy crossed the plan that moved the minimum onto it, and the leader took the user for silent |
| 2 s | Early repeats filled a host's uplink window and stretched its receipt timeout, so other reports stayed queued (seed 6,241,455) |
| 0.6 s | A terminal with one link held units that a fade had voided, while working ones waited |

Urgent `Hello`s after 270 ms on every node in a shortage did not help `two_failovers_in_a_shortage` (5, then 6 failures
in 400) and were dropped. Without any grace, a group at five times the design delay elected no stable leader. The first hedges were floors for all users,
so best-effort users got none on beams that minimums had half filled; within the link limit they now take a turn instead.

The ordinary generator gave these counts on fresh seeds, for all failure classes. The later code has all concurrent changes.

| Seeds | Code | 70% | 80% | 100% |
|---|---|---|---|---|
| 19,000 from 6,200,000 | `ab50ae9` | 12 | 5 | 1 |
| | `75a36be` | 3 | 1 | 1, the held time response |
| 40,000 from 6,220,000 | `ab50ae9` | 34 | 8 | 2 |
| | `0f0e0da`; from 6,245,000, `217165c` | 3 | 1 | 1, the uplink window |

Near misses fell by a factor of about 7, but each range still had one violation, from an older bug that has since been fixed. Such
bugs do not follow the tail, so near misses do not predict their rate. The dense generator had missed both. A variant with
210 to 300 users and more faults on whole roles passed 12,000 seeds on `e20fef3`, of which three failed at 85 to 95%.

At full size, with restores and protection grants off (`zanthe-faults`, seed 14, one run on a busy machine), the longest unplanned
restore fell from 555 to 506 ms, and from 1,131 to 992 ms with the leader dead. Controllers used 1.25 cores.

## What remains

No bound holds for an unlimited chain of faults. At 80 ms of delay, each leader that dies before its first plan costs about
500 ms, and each one that is cut from a user's last access node about 850 ms. A minimum gets no hedge on a beam that is over half reserved.

## The resulting design

### Deadlines

[timing.hpp](../src/core/timing.hpp) holds the protocol's timings, and asserts at compile time that these paths leave 25% of their limit unused. They assume
one failure unless stated, default tunables and round trips of up to 170 ms.

| Limit | Path, ms | Sum |
|---|---|---|
| A grant 2 s after a drop | Detection 300; pacing of idle users 380; share and first-unit claims until preemption is allowed 380; queries for free units 40; quarantine and map 400 | 1,500 |
| An idle user's share 2 s after many nodes fail | Detection 300; pacing 800; claim and map 140 | 1,240 |
| A suspension notice in 2 s | Detection 300; search 300 | 600 |
| A silent host's units in 2 s | Silence 1,200; queries 40; map 200 | 1,440 |
| An answer in 5 s | Overdue age 1,750; a lost transmission 350; the host's and the access node's timeouts 550; another transmission 350; round trip 170; reordering 500 | 3,670 |
| Adoption of a claim in 2 s | The access node's report 700; round trip 170; pass 100; plan lead 200 | 1,170 |
| A link 5 s after an admission | The acknowledgement follows the plan. If a failover loses that: one cycle of the planner's quota 2,500; round trip 170; pass 100; plan lead 200 | 2,970 |

The first four contain no controller. Two paths have no such margin: an idle user that must preempt after many nodes fail
needs 1,920 ms, and a congested host waits up to 1,200 ms for a silent node.
