# Planning a user's links jointly

## Problem

Where beams are full, `price` delivered 79 to 85% of the traffic bound, and was level with `greedy`. It priced a beam by its
max-min level. A split lease has a cap, so it looked like a user with a small demand, whatever that user got elsewhere. Over a
quarter of the ended links were also evictions by terminals that saw a new link before the removal of the old one.

## Options

One planner with ideal access nodes, 540 s after the warm-up, seed 1, one run each. Cells are the geometric mean in Mbit/s and
link changes per user-minute. `monsoon/4` has a quarter of the users with four times the demand. Without interference:

| Method | `cruise` | `fleet` | `monsoon/4` |
|---|---|---|---|
| `price` | 725, 1.58 | 139.6, 0.78 | 6.45, 0.79 |
| Supply curves with the others' other links, exact gain, a search every 10 s | 786, 1.81 | 148.7, 0.84 | not measured |
| **Searches down to every 2 s on beams with few users: base of the next rows** | 817, 2.47 | 150.9, 1.14 | 6.75, 1.06 |
| Cost of a link 0.25, not 0.15 | 796, 1.77 | 148.5, 0.87 | 6.68, 0.77 |
| No value for the remaining view | 806, 2.34 | 148.5, 1.00 | 6.68, 0.98 |
| Reviews up to three times as often | 820, 2.82 | 152.3, 1.28 | 6.77, 1.09 |
| Also the beams of 12 s later, at their present loads | 812, 2.40 | 151.5, 1.21 | 6.75, 1.44 |
| Also a shadow plan of all users for 12 s later (commit `225bd47`) | 815, 1.95 | 152.1, 1.19 | 6.80, 0.90 |

The shadow plan is the best: about 1% more rate at equal link changes. It was not kept, because it doubles the planner's time and
state, and the prototype knows neither minimums, bursts nor other regions. Extrapolating each beam's signal by 10 to 45 s gained
nothing, so what matters is the future load.

With interference, at about equal link changes, and `cruise` over 1,740 s:

| Method | `cruise` | `fleet` | `monsoon/4` | `fleet` at 44° north, where demand nearly fits |
|---|---|---|---|---|
| `price` | 672, 1.68 | 127.5, 0.88 | 5.74, 0.88 | not measured |
| `marginal`, cost 1.1 | 739, 2.04 | 137.3, 1.15 | 5.99, 0.92 | 196.3, 2.04 |
| **`joint`, cost 0.9** | 737, 1.99 | 137.1, 1.07 | 5.99, 0.97 | 194.9, 1.12 |
| `joint`, cost 0.6 to 0.7 and fewer searches | 745, 2.43 | 137.1, 1.15 | 6.02, 1.16 | not measured |

The two methods are level where beams are full. `joint` is the default because the marginal gain is an upper bound, which
nearly doubled the link changes in the last column.

## Single changes in `simulate`

| Change | Effect | Kept |
|---|---|---|
| A user with three links releases one 2 epochs before it gets the next | Evictions in `cruise` 377 to 0, in `fleet` 861 to 0 | yes |
| An access node keeps one unit of headroom per link, up to 100, and shrinks no cap far below the level | `fleet` 149.6 to 150.9, `cruise` 802 to 805 | yes |
| A burst replaces the oldest link, as its terminal would | 0.63 to 0.61 link changes in one bursty area | no: one sample |
| Bursts start through the joint allocator (planner alone) | `zanthe-peak`: 0.2% more rate, 18% more link changes, 30% more time | no |
| No limit on the sampled satellites | `crowd-failover` at a twentieth of the users: 58 to 73% of the bound; joint planning alone gains nothing there | no: the limit bounds datagrams at ten times the size, which was not measured again |

## What stays missed

With interference, the dual bounds of `fleet` and `monsoon` at one sampled epoch are 149 and 1.62 Mbit/s, below the targets of 150
and 1.72. The traffic bound ignores fairness and the limit of three links.

## Repacking floors in a shortage

Not built. Without interference, at epochs in which floors filled every beam, `rain-ramp` served 89 to 92% of the minimums that an
LP fits, and `rain-cell-cut` 88 to 91%. Served minimums held over 99.8% of the units, and the best modulations on their own beams
would free at most 2.6%. The rest needs users to exchange beams, each to where its signal is just above a threshold.

Plan proposals cannot do that. A new floor is offered only in free units, and waiting minimums claim every freed unit at once. An
exchange without a gap needs two access nodes to switch two floors in the same epoch, and adds link changes for minimums.

## All policies with seed 31

The output of the command in [docs/scheduler.md](../docs/scheduler.md#results), with interference. Link changes are per
user-minute, and "Forced" is those that orbits force.

| Scenario | Policy | Links | Geometric mean, Mbit/s | 5th percentile, Mbit/s | Traffic over the bound | Bound, Gbit/s | Link changes | Forced | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fleet` | `max-snr` | 1 | 39.36 | 22.8 | 28.0% | 61.8 | 0.76 | 0.14 | 0 |
| `fleet` | `greedy` | 3 | 125.9 | 92 | 83.2% | 61.8 | 1.02 | 0.28 | 0 |
| `fleet` | `price` | 3 | 127.3 | 93.1 | 84.7% | 61.8 | 1.05 | 0.28 | 0 |
| `fleet` | `marginal` | 3 | 138 | 106 | 90.9% | 61.8 | 1.30 | 0.28 | 0 |
| `fleet` | `joint` | 1 | 123.6 | 85.2 | 82.4% | 61.8 | 0.75 | 0.14 | 0 |
| `fleet` | `joint` | 3 | 137.1 | 105 | 90.2% | 61.8 | 1.07 | 0.28 | 0 |
| `cruise` | `max-snr` | 1 | 193 | 133 | 22.7% | 53.2 | 0.68 | 0.14 | 0 |
| `cruise` | `greedy` | 3 | 673.8 | 483 | 78.5% | 53.2 | 2.07 | 0.28 | 0 |
| `cruise` | `price` | 3 | 673.4 | 497 | 77.3% | 53.2 | 2.10 | 0.28 | 0 |
| `cruise` | `marginal` | 3 | 752.1 | 638 | 85.9% | 53.2 | 2.33 | 0.28 | 0 |
| `cruise` | `joint` | 1 | 334.4 | 289 | 38.2% | 53.2 | 0.45 | 0.14 | 0 |
| `cruise` | `joint` | 3 | 743.4 | 626 | 84.7% | 53.2 | 1.93 | 0.28 | 0 |
| `monsoon` | `max-snr` | 1 | 0.3681 | 0.0254 | 28.6% | 82.2 | 0.68 | 0.14 | 0 |
| `monsoon` | `greedy` | 3 | 1.383 | 0.203 | 76.6% | 82.2 | 1.06 | 0.28 | 0 |
| `monsoon` | `price` | 3 | 1.421 | 0.206 | 79.7% | 82.2 | 1.13 | 0.28 | 0 |
| `monsoon` | `marginal` | 3 | 1.49 | 0.22 | 82.0% | 82.2 | 1.05 | 0.28 | 0 |
| `monsoon` | `joint` | 1 | 1.358 | 0.192 | 77.9% | 82.2 | 0.70 | 0.14 | 0 |
| `monsoon` | `joint` | 3 | 1.486 | 0.22 | 81.8% | 82.2 | 0.98 | 0.28 | 0 |
| `zanthe-peak` | `max-snr` | 1 | 0.3507 | 0.0168 | 39.6% | 1873.9 | 0.59 | 0.13 | 0 |
| `zanthe-peak` | `greedy` | 3 | 1.632 | 0.168 | 83.0% | 1873.9 | 0.72 | 0.27 | 0 |
| `zanthe-peak` | `joint` | 1 | 1.613 | 0.165 | 82.9% | 1873.9 | 0.61 | 0.13 | 0 |
| `zanthe-peak` | `joint` | 3 | 1.648 | 0.168 | 84.8% | 1873.9 | 0.68 | 0.27 | 0 |

## Further results

| `joint` with three links | `fleet` | `cruise` | `monsoon` | `zanthe-peak` |
|---|---|---|---|---|
| Target: Mbit/s, traffic, link changes | 150, 90%, 1.1 | 825, 90%, 2.0 | 1.72, 88%, 1.1 | none, 90%, 1.1 |
| **Missed** | Rate | Rate, traffic | Rate, traffic | Traffic |
| With `radio.frequency_plan = "orthogonal"` | 150.8, 91.1%, 1.02 | 811, 84.8%, 1.72 | 1.67, 83.8%, 0.87 | not measured |
| At an untuned place, seed 32 | 161.2, 90.0%, 1.17 | 854, 85.8%, 1.91 | 1.35, 82.1%, 1.22 | not measured |
| `price` at that place | 147.8, 82.9%, 1.15 | 789, 80.1%, 2.11 | 1.30, 80.0%, 1.29 | not measured |
| One epoch's plan and its dual bound, Mbit/s | 136, 149 | 730, 868 | 1.48, 1.62 | 1.45, 1.59 |
| Full beams of the used ones, in that epoch | 154 of 174 | 125 of 137 | 214 of 255 | 3,914 of 6,476 |
| One planner's time per epoch for all users, p99 | 0.5 ms | 0.3 ms | 5.6 ms | 72 ms |

The untuned places are 31° S, 105° E for the ships, and 6° S, 23° E for `monsoon`, with its rain at 4° S, 21° E. The last three rows
are from [`scheduler_benchmark`](planner-speed.md#method-of-the-scheduler-benchmark) with `--seed 31 --seconds 120`, or 30 s for `zanthe-peak`, on one core of a
busy 32-core VM. A cluster divides `zanthe-peak` among about ten leaders.

## The resulting design

### Joint planning

Where idle units do not satisfy a best-effort user, the default policy prices each beam by what its other users would lose, counting
their other links. It splits the user's traffic so that all of its beams have the same marginal cost. It then adds or replaces the
link with the greatest gain in the sum of log rates, if that exceeds the cost of a link: by default 31% of the user's rate.
A user with three links releases one first, so its terminal evicts none.
A user with up to 3% of a beam hardly moves prices, so it is planned jointly only if present prices promise a gain. Other reviews only renew its lease.
