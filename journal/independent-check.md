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

[reviews.md](reviews.md) and [promise-checks.md](promise-checks.md) have the later uses of these tools.

## The revised measures

A model that wrote neither the protocol nor `src/checker` added the revised counters, exemptions and availabilities from
their definitions and `docs/report.md`. It read `src/checker` only afterwards, for the [review](reviews.md), and then
aligned four rules: the idle exemptions, `failed_replacement`, whole 5 s windows and the last renewal of a leak. The
comparisons below came after that. `export` gained `tiles` and the `peers` of cuts, without which no table gave the worst
tile or a node's path to a controller.

| History | `src/checker` | `tests/independent` |
|---|---|---|
| `cell-cut-from-controllers` of `a14b530` | 300 `lost_admission`, 60 `unserved_minimum`, 60 `displaced_minimum` | The same |
| `rain-ramp` of `a14b530` | 234 `unserved_minimum`, 625 `displaced_minimum` | 245, 625 |
| `full-area-lossy` of `a14b530` | 1,704 `unserved_minimum`, 112,429 `displaced_minimum`, 163 `unadopted_claim` | 5,148, 112,428, 163 |
| `rain-ramp`, `rain-cell-cut`, `overlapping_faults` | No violation; 466 `preemption`, 8 `failed_replacement` | The same |

All three availabilities were equal in every run. The checkers divide intermittent service into periods differently.

Five mutations, one per new check, share one simulation of 180 users. The first scenarios had no shortage, because admission
leaves room for the loss of a node, so two mutations survived until all but one satellite failed. The mutation that leaks leases
exposed a gap in both checkers.

## Repetition after the redesign of floors

Another model that wrote none of the product checked simulations of `58211c5` with the new seed 918273, for all rows and users.

| Case | Users | Grant rows | `src/checker` | `tests/independent` |
|---|---|---|---|---|
| `full-area-lossy` | 40,000 | 900,847 | No violation; 0 of 2,264,578 user-epochs lost | The same |
| `rain-satellite-pause` | 10,424 | 126,047 | No violation; 375 of 547,060 lost | The same |
| `cruise`, `fleet` | 60, 400 | 4,520, 47,512 | No violation | The same |
| `convoy` | 4,200 | 1,753,838 | 1 `displaced_minimum`, 1 `overcommit` | No `displaced_minimum`, 73 `overcommit`, 4 `unserved_minimum` |

All three availabilities were equal in every run. In `convoy`, the second checker also counted 1,200 `invalid_answer`. That was its
own error, now fixed: an acknowledgement that lowers a rank has another reason than the first.

The other disagreements in `convoy` are unresolved. The second checker counts every change of tile as an arrival, and no protection
copy as needed, which can explain some. But in 43 of the 73 cases, a later arrival of a higher rank got its first units on a beam
where the user lost units, which matches the definition. The [stricter rule for later arrivals](reviews.md) leaves `src/checker` at 1.

The protocol's author then ran this checker, unchanged from `94bcef7`, on `zanthe-faults.toml` on real processes (`94bcef7`, seed 52).
It read 2 million users and 32,390,531 grant rows, and checked the service of 30,000 users: no violation and no disagreement.
