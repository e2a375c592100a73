# One floor table per access node, changed by terminals

## Problem

At `a14b530` a leader moved floors on its own estimate of each beam, and repaired the errors with probation, hedges, mirrored
plans and a shortage protocol. On full beams a late plan revoked a working floor before its replacement fitted:
`full-area-lossy` had 90.3% availability and passed. Service ended 15 s after the last controller. With the
[realistic search](realistic-search.md) and its own checker, that commit failed 12, 8 and 9 of 100 seeds without, with single and
with several faults. With the [stricter checker](stricter-checker.md) it failed all eight simulated cases with minimums.

## Decision

Only the terminal knows within an epoch what works, and only the access node knows what is free. The terminal therefore owns
its floors, the node arbitrates by rank, and a plan is a proposal. [floor-table.md](#the-resulting-design) has the rules,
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

These ran on changing code, and fixes saw them. [realistic-search.md](realistic-search.md#results-by-class-and-case) has the final ones.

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

## The resulting design

### Rank

Floors are ordered by kind, then by the user's [rank](entry-ranks.md#rank-and-tokens).

| Kind, highest first | Floor |
|---|---|
| First unit | One unit for a user that lost a link and got no best-effort unit |
| Confirmed | Claimed with a token |
| Offered | Planned and not claimed yet, or its host is silent: for 1.2 s, or 0.5 s while a minimum waits |
| Copy | A dedicated protection copy |

A customer is stationary until it moves after its request. Its moves are not predicted.

### Plans

| A plan | Result |
|---|---|
| Adds a floor | It is *offered* if it fits free units for which no minimum waits. The terminal sees it in the map and claims it |
| Changes a confirmed floor | The map shows a *proposal*. The terminal claims it if it works |
| Removes a floor, or its lease expires | The floor stays as a claim until the terminal releases it |

A late or lost plan can therefore waste units, but cannot cost a minimum an epoch.

A link that differs from its lease has the origin `restore`. The access node reports it every 2 epochs, and the leader
adopts it unchanged. The leader moves it again only when it sees room for a whole floor.

### Claims

A claim states all that a terminal wants on one link. The result is `granted`, `full` or `unauthorized`, within a radio
round trip. A terminal decides again from its maps, which also corrects lost and replayed messages. It repeats only a new rank, which no map shows.

A terminal *searches* when its floors do not work for the next 6 epochs, or their node is suspected. It takes the first
of these that succeeds. A host runs its searches in order of rank, in at most half of its time. It skips a waiter if a higher rank with
the same tile, terms and cells, and no higher loss, has just failed. In a backlog, minimums get half of the reviews.

| Step | Claims |
|---|---|
| 1 | A whole floor on a held link, at once |
| 2 | Free units on any visible beam, whole or in up to `max_links` parts. The host asks those nodes for their free units and lowest ranks every 20 ms |
| 3 | The units of lower ranks. A mere suspicion stops before this step |
| 4 | If the minimum is already unserved: the same on beams that work for only one more epoch |
| 5 | It records `suspended` and releases its parts. Freed units therefore go to the first waiter that they serve in full |

Copies, best-effort units and floors that it has just released can come to carry the minimum, at the start of a fade or after a notice.
The terminal then *retains* them, also if it only suspects its floor's node: a claim for units that the link has in the last map is `held` at once. If its rank falls, it claims
its floors again. A restarted host claims nothing until maps have shown its floors.

It releases a working floor only if confirmed floors elsewhere are certain to carry the minimum in the next map: a map [shows them](bugs/floor-is-released-too-early.md) on uncontended beams, or they are [guaranteed](#contended-beams).
During a change of the minimum, the lower rate counts as working. Floors that leave it unserved go as soon as their successor is granted. It evicts no link that the minimum depends on. A floor that was claimed on a
suspicion stays for 1 s, or on a contended beam for 0.3 s after a failed node has returned. The host also releases the floors of terminals without a signal, as a real access node would on
decoding nothing.

Best-effort users claim a *share* without a floor when their planned grant fails, their leader does not answer, or new demand has no plan after 0.4 s. After
a lost link or a [short interruption](restore-mechanisms.md#gateway-paths), a user that has no unit after 280 ms claims a first unit, which may preempt after 380 ms. It never replaces or evicts a working floor. An idle user's
unit ends by itself after 6 epochs, so it costs no release and no plan. A planned link replaces an equal claimed one.

A released or refused terminal whose links remain after 2 s *revokes* their leases, because the leader may not reach the node.
A revoked lease gives no units for 1 s, and the terminal repeats the revocation until the link is gone. In the same way, a terminal
revokes a modulation one epoch before its channel stops supporting it. It also releases what it no longer needs on a node without a gateway.

### Contended beams

A beam is *contended* while floors leave under 1% of it, or a suspended minimum could use it within 6 epochs, and for 2 s afterwards. All its grants then last one epoch, so
any unit can change user in the next map. A lost or late map costs its minimums an epoch. On a lossy radio each map is therefore sent twice. The node starts its
placement 45 ms before the epoch, and earlier for over 4,000 changes, and a host applies waiting maps before any review or search.

- A preemption waits until no earlier grant is outstanding. Its victims get a notice when the claim arrives, and usually
  move without a gap. The first victim keeps the remainder of the beam. A notice that no longer holds is cancelled.
- A terminal that moves to a contended beam changes all of its floors for the same epoch: the first in which the old ones
  would fail. It then never holds its minimum twice while others wait. Such a *replacement* has the result `guaranteed`: no
  later claim takes its units in the next map, so the terminal can release the old floors at once. After a notice, any beam with enough units outside quarantine guarantees it.
  A terminal with a surplus asks for the same guarantee for the floors that it keeps.
- A host offers the units that a terminal gives up to its waiters at once, so that the same map can reassign them.
- A floor whose modulation is over two steps below its channel, as after rain, shrinks to a margin of one step.
- A minimum leaves a contended beam if its best-effort units on another beam can carry it.
- A floor takes any number of unit ranges, so fragmentation moves nobody.

### Limits of floors

- A host is trusted for its own users. A released user's token stays valid until it expires, and names no tile.
- An access node that no leader has [fenced](leases-and-fencing.md#sessions-and-fencing) since its start grants claims only 800 ms after the first query.
- Terminals pack a shortage greedily, and the leader moves only minimums that fit whole on another access node. Users near the lowest served rank hold several
  parts and change links often.
- When rain hits tens of thousands of one host's minimums at once, the host needs most of a second to search for all of them. Some
  then lose units without a notice, or wait beside spare units for too long.
- [README.md](../tests/fault_search/known_failures/README.md) lists the violations that remain.
