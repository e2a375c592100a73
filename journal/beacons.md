# Beacons

## Problem

`zanthe-faults.toml` (simulated, seed 11) lost 14,761 user-epochs. The `outages` table gave 11,778 of them to kills and
pauses, and 2,428 to cuts. Half were in the three cities, whose beams have no room for copies.

A terminal noticed a failure only by a missing map, and maps leave 55 to 70 ms into an epoch. A failure before the map cost
two epochs, and one after it three. In `setting-storm.toml`, 4,005 users of the kill at 80.07 s lost more than two.

## Options

| Option | Result |
|---|---|
| Restore as soon as the map is missing | The standby's map has left by then; see restores-and-protection.md |
| A beacon from every node | Not built: one more wake-up per epoch for 1,500 processes, most of which have few users |
| A beacon from nodes with 4,000 links | Chosen. The threshold was not swept |
| No beacon while a gateway probe is unanswered | Not built: it would save one epoch after a cut, but a gateway's death would start restores on all its nodes |

The beacon leaves 15 ms into the epoch. That is the latest time that leaves two flights of 7 ms, a tolerance of 15 ms and
about 10 ms for the host before the first maps. A failure in the first 15 ms then costs one epoch, and any other two. Over
uniform phases that is 1.85 epochs instead of 2.38, by calculation. `zanthe-faults.toml` has three of its 15 kills and pauses
of access nodes in the first 15 ms.

A false alarm costs a restore and an undo for each active user. A host therefore needs ten punctual beacons in a row, and
raises one alarm every 2 s after a burst of three.

## Measurements

Simulated, seed 11. *Europe* is `benchmarks/scenarios/dense-towns.toml`. *Storm* is the first 90 s of `setting-storm.toml`
without `base/users.toml`.

| | Before | After |
|---|---|---|
| Europe: user-epochs lost to kills and pauses | 2,979 | 2,168 |
| Europe: traffic, Gbit/s; link changes per user-minute | 132.2; 1.01 | 132.2; 1.02 |
| Storm: lost user-epochs | 1,426 | 1,173 |
| Storm: longest restore of a minimum; of best effort, ms | 230; 530 | 170; 430 |
| Storm: users who lost more than two epochs | 4,005 | 11 |
| Storm: best-effort wait p99.9, ms | 940 | 570 |

Two smaller changes were measured together with the beacon, and the storm's second column also has the restore of new demand
after a report timeout:

- A user whose demand had just begun had no grant yet, because its plan had gone to the dead node. It waited among the idle
  users. It now restores when any of its nodes is suspected.
- The slowest best-effort restores were apparently of users whose demand had just ended: 277 of 4,585, the share that
  300 ms of 5 s bursts predicts. Users with recent demand are now reviewed before the idle ones.

## The resulting design

### Sending a beacon

An access node with at least `beacon_link_count` links also sends a `Beacon` between two maps. A missing one ends no link, but active
terminals claim elsewhere in time for the next epoch.
