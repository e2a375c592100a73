# Room for large floors

## Problem

The planner spreads minimums evenly, so that each beam has room for those of a failed access node. In a full area no beam then has room for a floor of half a beam. Such a minimum was
[suspended](bugs/large-floor-finds-no-beam.md) at its next handover, although the forecast was right that all fit.

## Options

| Option | Result |
|---|---|
| Refuse large minimums unless they fit beside evenly spread small ones | Refuses what fits. Not built |
| Let a large floor preempt smaller ones of higher rank | Breaks the order of rank, and interrupts the small ones. Not built |
| The [repacking](bugs/full-beam-is-not-repacked.md) that existed | It starts only after a floor has found no room, and marks all usable beams as full. Suspensions lasted 13 to 28 s |
| Standing reservations in the planner (kept) | No suspension in the same scenario |

## Design

A floor is *large* if it takes over 5% of each beam in view, even when the minimum uses all its links. Every 0.5 s the planner computes, for the large minimums in descending order of size:

1. the units that each needs on beams that last for a handover, beyond those that it holds;
2. the further units that it needs if one of its access nodes fails. Minimums on different nodes share these.

It chooses the beams with the most free rate among those where moving smaller floors suffices. Smaller minimums treat reserved units as taken, unless they have no other beam, and as many move away as the reservation needs.
The room for a failure also serves the next handover, so it is free before the floor needs it. Reservations are advice in the leader's memory: no message or format changed.

Two rules elsewhere had to follow:

- A node refuses planned floors on a beam with waiters. A large waiter therefore marks only the beams with the most room, so that small floors can move to the others.
- A node grants no planned floor on a beam where a large claim waits for units to leave their quarantine. Without that, the stream of moved floors starved a claim of 7,839 units for 2 s in
  `regressions/best_effort_units_leave_a_split_floor_unneeded.toml`, in 1 of 81 seeds. With it, 0 of 161 failed.

## Limits

- A leader moves only its own region's floors, and no vehicles.
- Without a leader, nothing makes room.
- A request is still refused if no beam has room for it at that moment, although moves could make some.
