# A stricter checker, and how a14b530 scores

## Problem

`full-area-lossy` passed with 90.3% availability, because every gap was under 2 s. `cell-cut-from-controllers` passed with
55%, because any access node without a path to a controller was excused, under the wrong cause `no_quorum`. No exemption
was counted, and `sparse` printed 99.78% for users who were almost never covered.

## Scores of a14b530

Each case ran once with its own seed: `skylease simulate` of a14b530, then `skylease check` of this commit.
`crowd-failover` needs real processes and was not run. a14b530 records neither final ledgers nor discarded renewals, so
its `leaked_lease` of 0 says little. Where no tile has 10,000 epochs, the worst tile is the overall figure.

| Case | Availability, % | Worst tile, % | Planned units, % | Violations | Exemptions |
|---|---|---|---|---|---|
| `cell-cut-from-controllers` | 55.111 | 55.111 | 70.94 | 300 `lost_admission`, 60 `unserved_minimum`, 60 `displaced_minimum` | none |
| `controllers-down-long` | 11.335 | 8.697 | 91.43 | 1,500 `displaced_minimum` | 4,500 `no_quorum` |
| `convoy` | 99.577 | 93.277 | 100.00 | 1,763 `unserved_minimum`, 1 `slow_restore`, 1 `overcommit`, 3,222 `displaced_minimum` | 7 `failed_replacement`, 4 `preemption` |
| `cruise` | 100.000 | 100.000 | 100.00 | none | none |
| `demo` | 99.985 | 99.800 | 99.93 | none | none |
| `fleet` | 100.000 | 100.000 | 100.00 | none | none |
| `full-area-lossy` | 90.318 | 82.522 | 96.54 | 1,704 `unserved_minimum`, 112,429 `displaced_minimum`, 163 `unadopted_claim` | none |
| `monsoon` | 100.000 | 100.000 | 100.00 | none | none |
| `rain-cell-cut` | 86.604 | 86.604 | 99.54 | 323 `unserved_minimum`, 291 `slow_restore`, 691 `displaced_minimum`, 8 `unadopted_claim` | 49 `failed_replacement` |
| `rain-ramp` | 93.321 | 88.087 | 99.92 | 234 `unserved_minimum`, 630 `displaced_minimum` | 4 `failed_replacement` |
| `rain-satellite-pause` | 98.305 | 96.455 | 99.93 | 118 `unserved_minimum`, 1 `slow_restore`, 934 `displaced_minimum` | 3 `failed_replacement` |
| `sparse` | 99.780 | 99.780 | 100.00 | 41 `displaced_minimum` | none |
| `zone-flood` | 98.681 | 95.584 | 98.36 | 5 `unanswered_request`, 1,785 `displaced_minimum`, 46 `unadopted_claim` | none |

Service availability equals availability except in `sparse`: 3.5%, with 98.8% of all users' time uncovered.

## Readings of the definitions

- **Partial floors of a waiting user are needed, not spare.** Otherwise the remainders of three full beams would nearly
  always add up to one minimum. The 5-epoch rule applies to freed units that nobody holds yet.
- **Starvation is a case of spare capacity.** Units that a lower rank acquires during a user's wait are spare for that
  user only, so the usual 2 s clock covers it.
- **A newcomer has no valid token.** A request through nodes that reach no controller is excused as `no_valid_token`.
  The repeated request of an admitted user is not, if the node has a term.
- **Preemption is judged on held units**, not on working ones, since a higher rank's faded or duplicate floor fills a beam too.
- **`radio_loss` excuses a missed map on any node**, because the history does not hold a relay entry's resolved targets.

## Wrong first attempts

- Uncovered time counted from a user's first request gave 96.3% for `sparse`. A terminal without coverage records no request.
- A vehicle's single first unit counted as its arrival: 7 `overcommit` in `convoy`, where 1 remains.
- Grant rows alone show a leak only when its version changes. Terminals now record its last renewal.

## Cost

User seconds of `skylease check`, one run each on a shared machine.

| History | a14b530 | Now |
|---|---|---|
| `demo` | 0.95 | 1.06 |
| `rain-cell-cut` | 0.66 | 0.65 |
| `convoy` | 8.3 | 8.0 |
| `full-area-lossy`, with 112,429 displacements | 4.3 | 8.8 |
