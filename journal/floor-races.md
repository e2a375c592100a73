# Races of floors, by kind

## Problem

About 1 in 150 realistic seeds failed. Of 600 further seeds at 701d347 (from 21000000), 6 failed, all of the class `several`.
Sorting those and 35 stored failures by mechanism gave five kinds. `slow_restore` and interference were as frequent as
`unserved_minimum`, although the latter had had most of the attention.

## Kinds and rules

| Kind | Mechanism | Rule |
|---|---|---|
| Jammed grants | A lease or claim outlived its modulation: without a leader, on a cut node, or because a leader adopted a claim that had just been released | A terminal revokes a modulation one epoch before it fails, for every link and for the lease under a claim. The node withholds only units at that modulation, for 1 s |
| `slow_restore` in a shortage | A cut, delay or pause of 50 to 300 ms changed no map, so users without units never learned that they were owed one | A node in a shortage measures gaps in fast probes, and announces them. This replaced the claim of one free unit after a missed probe |
| `slow_restore` of new demand | The leader answered reports, but its plan was late or went to a node that could not hear it | New demand is claimed in its fifth epoch, when the plan is overdue, unless the leader reports a backlog |
| `displaced_minimum` by first units | Every link that ended within 800 ms before a node's failure started a recovery. Most had ended before the failure, and their first units preempted minimums for nothing | A map states since when its node can have been cut. Only links that ended after that recover |
| `displaced_minimum`, `overcommit` | A terminal released one of two floors, or left a copy unclaimed, and then got a notice for the other | A notice retains all other units of the last map, if they make up the minimum |
| | A claim equal to an old map counted as shown, although an earlier claim was still to appear | Only a later map shows a claim that reverses another |
| | A floor that the terminal could not even adopt stayed, because a change of its working floor was pending | A working floor counts while an equal one is pending on its beam |
| | Rooms offered ranks above a guaranteed request, so a victim repeated a hopeless claim until the map | Rooms end at the lowest guaranteed request |
| `unserved_minimum` | See below | |
| `link_limit` | A host crashed between the acknowledgement of a lower limit and its next save | A restarted terminal keeps the limit of its open request too |

## Spare units

A temporary build listed, for each epoch of a violation, the spare units, the free units of the floor table, and each floor that its
terminal did not need. The table was nearly always full. So a queue of waiters in the access node, the first idea, would have gained little, and was not built.

| Units were spare because | Change |
|---|---|
| A beam that was new, empty or on a restarted node gave its first floors long renewals, and then needed 2 epochs of quarantine | Waiters also name silent nodes and their next beams, and an empty beam remembers them |
| A victim's replacement on an uncontended beam had no guarantee, so it kept its remainder for an epoch | Any beam guarantees a replacement that needs no quarantine |
| An unserved terminal kept its parts until a map showed their successor | It releases them at the result |
| Remainders stayed for 300 ms as a fallback that could not carry the minimum | They go at once |
| A cut node returned with the floors of users that had left | Terminals release them during the cut |

Each of these was measured only together with the others.

## What failed

- **A lost round of probes** as the test for a cut missed inbound cuts and delays, because the replies of one round arrive over 60 ms.
  Gaps in the send times and in the gateways' times show both.
- **Withholding a lease's units without ending its requested floor** let that floor appear after the revocation had lapsed, without room: an assertion failed in 1 of 200 seeds.
- **A guarantee for every handover from a contended beam** released a working floor before the new node's first map. Radio loss then cost 4 minimums an epoch in one seed.
  It now applies only if the old floors would not serve anyway.
- **Releasing floors on cut nodes as soon as one node had returned** gave up floors that returned in the same round of maps.
- **Counting waiters from queries that waited through a pause** let a restarted host preempt before maps had shown its own floors.
- **Probing fast on every contended beam** prolonged a CPU shortage of all access nodes by over 3 s (`CpuShortageTest`): terminals that waited for late nodes made empty
  beams contended. A waiter now counts only if some node answers, probes need a beam that floors fill by half, and a node that is late twice stops them for 10 s.
- **Claiming new demand just after nodes had returned** made 150 claims while the leader still read their leases. It now waits 5 s after a return.
- **Ending every room at the lowest guarantee** hid lower ranks from waiters at the start of the next round of claims, because they use the last reply before the map.
  `no-fault` 4100290 then failed with 21 epochs. With full rooms between maps it has at most 17.
- **Recovering removed links and releasing claims on cut nodes while the host is congested** failed the gateway case of `CpuShortageTest` in 3 of 10 seeds, against 0 without
  either, and 2 before this work. A congested host now does neither, so a link that ends during a cut in that state can still miss its recovery.

## What remains

- A restarted node is silent for 5 epochs, a crashed host's floors stay for 6, and the start of rain costs 2. With chains of
  preemptions among split floors, a few of these within 5 s still exceed 2 s for a waiter that needs 2 or 3 units.
- A notice that arrives during the round of maps leaves no time to retain anything.
- A cut of under 50 ms can go unnoticed. A first unit for every waiter every 2 s would cover it, at the cost of minimums.
- A terminal that restarts while it requests ignores the token in the answer to its previous incarnation, so its offered floor can be preempted without a notice.

# Second round, with charged work

Of 3,000 realistic seeds from 9400000 and 670 from 9500000, 25 failed by a minimum or a claim. Each was traced from the terminal's claims, the maps'
times and the node's floor table.

| Seeds | Mechanism | Rule |
|---|---|---|
| 7 | A late map. On a contended beam, every grant ends with its epoch. A node started its placement 30 to 45 ms before the epoch, needed 20 to 47 ms for thousands of changes, and the host ran 2 ms slices of reviews between the map's datagrams | A node with a contended beam starts at the longest lead, and 7 µs earlier per change beyond that. A host with waiting input in the second half of an epoch runs no review or search |
| 2 | A terminal released a surplus floor, and then got a notice for the one that it kept. The outcome `guaranteed` for units of the last map protected nothing | Before such a release, it asks for a guarantee of the floors that it keeps. The node gives it for one map if no request needs those units. The unprotected outcome is now `held` |
| 2 | A search released a floor that it took for useless: a successor that waited for the only link slot, or the floor of the old rate during an increase | One predicate, `carries_owed_rate`, counts both. A search releases no floor that can serve |
| 2 | A first unit replaced the user's own floor on that node, or evicted the link of a floor whose node was only suspected | Neither ends a floor that works |
| 1 | A link that started after its node's interruption started a recovery, whose first unit preempted a minimum | Only links that were held then recover |
| 1 | A dedicated copy carried the minimum during a suspicion. Retention left it to the search, and the search to the last epoch | Such a copy is retained |
| 2 | Wrong verdicts. See below | |
| 4 | `unserved_minimum`: units were spare for single epochs, over 20 times in 5 s | See below |
| 4 | `unadopted_claim` after a leader's failure, on slow disks or a relay that loses 5% and reorders by 500 ms | None |

**The first guess was wrong.** Most `displaced_minimum` vanished without charged work, which suggested a host that is too slow to search. In all but one of the traced seeds, no decision was late.

## Verdicts

| Error | Change |
|---|---|
| A version that a terminal discarded and adopted half a millisecond later counted twice. A beam then seemed to hold over 10,000 units, which voided the node's record of floors. It could also excuse a displacement | It counts once |
| A user had asked for half of its minimum, and was preempted before the answer. The checker tested whether the half fitted, but the node knows only the acknowledged floor | The test uses the minimum that the user may hold |
| A map was lost by radio just after a link to the same node had been evicted and adopted again. The old link's end made that a withdrawal | A link that ended before the grant started is not its link |

## Spare units

The figures are the highest share of the 2 s limit at which each run fails.

| Scenario, runs | Before | Earlier maps and guarantees | And freed units offered at once |
|---|---|---|---|
| `departures_in_a_shortage`, 9 and 4 | 60, 65, 70, 75, 75; four below 60 | All below 60. Without the earlier maps: 60, 70 | Not run |
| `minimum_is_displaced_without_a_fault`, 6 | Not run | 70, 75, 80, 80, 80, 90 | 60, 60, 70, 75; two below 60 |
| `departures_leave_spare_units_in_rain`, 9 and 4 | 60 to 100 | 65, 75, 90, 95 | 85, 90, 95, 100 |

A host used to offer only a departing user's units to its waiters with the release. It now does so for every floor that ends or shrinks. That helps most where minimums are lowered in a shortage.

## What failed

- **A guarantee for the untrimmed floor** alternated with the claim that trimmed it, for ever. Every shortage case then failed. A trim now needs no guarantee.
- **Hiding units that were freed during a round of searches** from its later, lower ranks, and **freezing the rooms** for a round, changed nothing in `several` 9400457
  (2,276 to 2,670 violations), where 7,500 trains cross tiles at 2,000 km/h in rain.
- **A notice of one whole epoch for every preemption** would remove the need for guarantees. It was not built, because it delays every first unit and every step of a chain by 100 ms.

## Searches

| Program | `no-fault` | `single` | `several` | Seeds with `displaced_minimum` or `overcommit` | With `unserved_minimum` |
|---|---|---|---|---|---|
| ef176245, from 9500100 | 1 of 300 | Not run | 8 of 300 | 4 | 1 |
| These rules, before the registry decided minimums, from 9600000 | Not finished | Not run | 2 of 220 | 2 | 0 |
| 96d8c974, from 9700000 | 0 of 300 | 3 of 300 | 9 of 600 | 2 | 8 |

`unserved_minimum` became more frequent: the 3,000 seeds from 9400000 had 4. How much of that is due to these rules is open, because admission and recovery changed
at the same time. Four runs of `single` 9700052 fail up to 80, 85, 90 and 95% of the limit with them, and up to 60, 70, 75 and 90% without the earlier maps, the guarantees and the
stricter search. No one of the three differed by more than the spread between runs. `single` 9400809 had 4 violations before, and has thousands now.

## Still open

| Seed | Trace |
|---|---|
| `single` 9700228 | A host with 39,000 users applied a map 3 ms late at the start of rain. Its beam was uncontended, but the grant had changed, and the terminal had released its other floor |
| `several` 9600187, 9600148 | Users that had lost no link preempted with first units. In the first, a node that had been paused for 18 s offered old links and removed them 100 ms later |
| `single` 9100108 | A priority fell and rose within 200 ms. The node preempted by the lower one, which the checker never applies |
| `several` 9700284 | A preemption just after many users lowered both their priority and their minimum. Not traced further |
| `several` 9400177 | A host crashed before it saved an acknowledgement, and all disks of the region then took 5.7 s, so the user had no token |
| `several` 9400991 | 30,000 minimums lose their satellites beside one cell, and wait over 2 s. Not traced |
