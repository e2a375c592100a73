# Tile views under a dense sky

## Problem

With 2,000 users in 343 tiles under 12,000 satellites, a region never regained a leader. A candidate computed up to 1,000 tile views on the Raft thread before it
did anything else, lost its term meanwhile, and discarded the views with it. A cold view takes 0.02, 0.17, 1.1 and 12 ms under 1,200, Starlink's, 12,000 and 42,000 satellites,
mostly for interference penalties. Followers' warm planners, the sweep for avoided satellites and terminal hosts had the same unbounded loops.

## Decision

- `ViewCache` belongs to the replica, not to the term. Tasks compute each tile's current and next view. They have their own lane, because the forecast's first window takes seconds.
- Only a pass computes a view on the Raft thread: the one that its next user lacks, followed by a check of the deadline. An urgent user therefore never waits behind
  3,000 routine views, and the planner's queues need no state for deferred users.
- Sessions open as views arrive. Hash order makes the first views a sample of the region.
- A terminal host computes the penalty of one satellite in linear time, and all of a tile's once it has asked for a sixteenth of the nearby satellites. The values are bit-equal.
  Its candidates come from the elevation mask alone.

## Options

| Option | Result |
|---|---|
| Partial views of 16 to 48 ranked satellites, on the Raft thread (a prototype) | Failovers of 519 to 741 ms. It changes which beams the planner sees, and the work still grows with the tiles. It remains the way to cut the CPU time |
| Followers prefetch too | Not built. It would remove the cold seconds below, for four times the geometry: an estimated 1.6 cores for 3,000 tiles |
| Defer a user until its view arrives | Not built. A step with a deadline would wait for another thread's backlog |

## Measured

`skylease run` with a kill of the leader, on a machine with a load average of 30 to 60 on 32 cores. Failovers in ms, for seeds 1 to 3:

| Case | 4 cores |
|---|---|
| 2,000 users in 343 tiles, 12,000 satellites | 494, 494, 509 |
| 5,000 ships in about 3,000 tiles, 12,000 satellites | 554, 559, 595 |
| 2,000 users within 200 km, 42,000 satellites | 619, 649, 556 |

The ships' third seed failed with 4 `displaced_minimum` of one epoch: 0.7 s after the kill, two of its 1,379 processes announced no gateway although they had one.
That looks like a lack of CPU for the access nodes and gateways when the new leader contacts all of them, but was not traced. On 8 cores, a later commit passed
all three seeds, with failovers of 549, 529 and 495 ms.

With charged work, `failover-under-12000-satellites.toml` has 139 `unadopted_claim` before the change and none after it. Simulated with seed 31, `fleet`, `cruise`, `monsoon` and `demo` have
the same admissions, mean rates and 5th percentiles as before.

The cold seconds after a failover in the widest case cost best effort up to 2.3 s of waiting and about 500 late users at settings.
