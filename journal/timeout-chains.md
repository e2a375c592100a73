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

## What remains

No bound holds for an unlimited chain of faults. A user with one link loses 450 to 600 ms for each replacement
that fails in its first epoch, and about 600 ms for each leader that dies before its first plan.
