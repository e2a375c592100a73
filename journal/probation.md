# Keeping new minimums from displacing earlier ones

The planner made a newcomer with a voided reservation wait for 0.9 or 1.5 s
([fault-search.md](fault-search.md#new-admissions-during-a-failure)). Two replays still had an `overcommit`, and the waits
kept newcomers unserved beside spare capacity. Access nodes now arbitrate instead;
`docs/admission.md` of commit a14b530 has the rules and the argument. [Ranks](floor-table.md#rank) have replaced probation.

## Method

- *Hard scenarios* are those seeds of the fault search that have 40 Mbit/s minimums (10 Mbit/s in 30%), with all arrivals in the
  first 1 to 3 s. Meanwhile the busiest node is killed once or twice, and half of those without a fade get 6 to 12 dB of rain.
  They are cut to 6.5 s, so users that are unserved at the end are ignored. Sets 1 and 2 are the first and second 3,000
  from seed 7,000,000. Set 3 has 4,000 from seed 7,200,000, with up to three kills, pauses or cuts.
- *Races* are the two replays, A to D of the table in fault-search.md, `admission_displaces_a_shared_copy`,
  `admission_follows_expired_leases` and the `overcommit` of set 1, each with its own `run.seed` and 1 to 200.
- `overcommit` is too rare to test an argument with. A temporary *strict* checker also counted outages under 0.6 s that last
  until the first grant, in any order of admissions.

## Results

Set 2 was held out until the first version was done, and set 3 until the second. Other changes to failovers and shortages were
merged in between, so the last column is not the effect of probation alone.

| Set | Code | Runs with `overcommit` | Runs with `unserved_minimum` at 80% |
|---|---|---|---|
| 2 | Waits | 2 | 3 |
| 2 | Preemption without blocking | 24 (strict, also in rain) | 1 |
| 2 | First version | 0 (strict, also in rain) | 2 |
| 3 | Waits | 3 | 11 |
| 3 | Second version, with feedback on fades | 0 (strict) | 2 |
| 3 | Final, with a timeout of 1 s | 1 | 0 |
| Races | Waits | 6 | 32 |
| Races | Preemption without blocking | 51 (strict, also in rain) | 8 |
| Races | First version | 1 (strict, also in rain) | 11 |
| Races | Second version | 0 | 5 |
| Races | Final, with a timeout of 1 s | 0 | 6 |

The one strict count was an outage of 2 epochs in rain. In the races, 3 runs of D exceed 2 s with the waits, and 3 with the second
version. In the latter, a satellite and two leaders fail in a shortage, and the user is not blocked during its wait.

With the gate, `overload.toml` had the same availability of 99.99874% and admitted 119,953 minimums instead of 119,954.
After blocks began to declare a shortage, one of its two places alone admitted 2,811 instead of 2,810.

## Options

An admission epoch in every lease was not built. A lost answer reorders acknowledgements, so no leader knows the order that
the terminals see. Priority alone is also too late, because an access node cannot tell which copy is needed when it evicts one.

Cells are the runs with `unserved_minimum` at a 60% limit, of the first 2,000 in set 1.

| Change | Runs |
|---|---|
| Waits | 30 |
| No mechanism; it has 9 `overcommit` in 369 runs of the races | 16 |
| Blocking for 8 epochs, and preemption | 37 |
| Also: new copies wait during a block, which ends 6 epochs after the withdrawn grant | 28 |
| Also: one node must prove the first grant; other changes were merged too | 21 |
| The same without preemption | 27 |

At first a terminal ended its probation after any two grants 4 epochs apart. Two kills voided both, which caused an `overcommit`.
A block of 2 epochs instead of 6 had 2 in 234 runs of the races.

The following used the 28 scenarios with the longest blocks, with 12 values of `run.seed` and the same limit.

| Change | Runs, of 336 | Kept |
|---|---|---|
| None | 27 | |
| A: a user's own withdrawal does not block it | 26 | no |
| A, and a blocked floor is reported as unmet at once | 18 | yes, later from its second epoch |
| A, and it is reported after 7 epochs | 22 | no |
| A, and the probation times out after 1 s | 20 | [later](#the-timeout) |
| A, and every minimum in a shortage is planned onto probationary floors, not only a suspended one | 32 | no |

## Blocks in rain

The first version blocked a newcomer for up to 2.2 s when rain began during admissions
(`rain_blocks_a_first_grant_on_every_beam`), because grants were withdrawn in nearly every epoch. Cells are runs with a
wait or restore of that length, of 848 from the 53 scenarios with the longest blocks. One more is left out, because it has such
waits without any block.

| Change | Over 1.4 s | Over 1.6 s |
|---|---|---|
| None | 19 | 8 |
| B: hosts name the users whose withdrawn grant was undecodable, or who were unserved already | 13 | 5 |
| B, and blocks are never reported | 18 | 7 |
| B, and a timeout of 1 s | 10 | 2 |
| B, and hosts name the users in a fade | 6 | 1 |

Naming only the users in a fade was as good as that with B: 12 against 11 of 1,272 runs over 1.4 s. B was dropped.
Ignoring partial best-effort shares as well changed 6 such runs of 1,041 to 5. It was dropped too, because several of those
shares can together carry a minimum.

## The timeout

Both versions ended the probation 2 s after the acknowledgement, which covers every first grant that `overcommit` counts. But a block has no
other bound, so it could itself miss a deadline. In 1,501 runs of A on `cbd1156`, 7 exceeded 1.6 s, and one was a `slow_restore` of
2.35 s (`probation_blocks_every_turn`). With a timeout of 1 s none did, but one run of set 3 had an `overcommit`
(`first_grant_follows_the_probation`). Both scenarios were then run with many values of `run.seed`:

| Timeout | `overcommit` | Restores over 1.7 s, of 800 |
|---|---|---|
| 1 s | 12 of 400 | 0 |
| 1.3 s | 3 of 400 | 1 |
| 1.4 s | 1 of 1,000 | |
| 1.5 s (chosen) | 0 of 1,000 | 3; the longest of 1,500 runs took 1.95 s |
| 2 s | 0 of 400 | 4 |

## Beams that copies fill

In seed 22,051,257, without a fault at that time, a newcomer's floor evicted a shared copy and was blocked for it. After 2 epochs the leader
moved it, and it evicted the next one, on six nodes in a second. Such a block is now reported only after 10 epochs. With arrivals over 14 s
in that scenario, 7 of 200 runs had a wait over 1 s before, and none after.

## What remains

- The argument does not cover a first grant 1.5 to 2 s after the acknowledgement, and the timeout was chosen on two scenarios.
- A block delays a newcomer, and preemption lasts only as long as the probation. An earlier minimum that claims no floor in that
  time, as in a region without a leader, does not get the units back.
