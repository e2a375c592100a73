# Admission throughput of one region

## Problem

The target is 500,000 durable admissions per second in one region. **It is missed: one leader admits
about 200,000 per second.** At the first 130,000 per second, a burst of a million also broke the promise of
an answer within 5 s. A region has 200,000 subscribers by default, so it cannot receive such a burst unless
`region_user_count` is raised.

## Measurement

```sh
skylease run benchmarks/scenarios/admission-burst.toml --output out
skylease export out admissions | python3 benchmarks/admission_rate.py
```

One region receives 1,000,000 requests within 1 s, 3% with a minimum, from 6,332 tiles. The rate counts
from the first request to the last answer at a terminal, so it includes the relay, the forecast, the
reservation of minimums and the commit on five replicas.

The leader's thread is saturated, at 8 µs per user. The first profile had no function above 5%. The
largest costs were the choice of two standbys for each idle user, cache misses in the hash tables of
proposals and loads (13%), the forecast's surveys, and decoding: terminals sent each request 4.2 times.

## First attempts

Real processes on an idle 32-core AMD EPYC virtual machine; ranges over seeds 101 to 103. Each row adds
to the one before it.

| Change | Half admitted, s | Admissions/s | Longest answer, s | Answers after 5 s | Leader CPU, s |
|---|---|---|---|---|---|
| None | not recorded | not recorded | 6.7 to 8.1 | 28 to 44% | 7.9 to 8.9 |
| Dense tables for proposals and loads (kept) | 3.6 to 4.0 | 137,000 to 145,000 | 5.9 to 6.4 | 13 to 20% | 7.6 to 7.7 |
| Standbys of idle users wait up to 3 s for the burst to end; slices of 4 ms (kept) | 3.3 to 4.4 | 116,000 to 128,000 | 6.8 to 7.7 | 28 to 41% | 8.3 to 9.1 |
| A leader without room does not decode requests (kept) | 2.9 to 3.3 | 122,000 to 132,000 | 6.6 to 7.4 | 18 to 26% | 7.8 to 8.4 |
| A queue of 1,000,000 instead of 400,000 (rejected) | 2.9 to 3.0 | 119,000 to 130,000 | 6.7 to 7.4 | 14 to 21% | 7.6 to 8.1 |

Dense tables alone finish first, but only by leaving work undone: in two of three runs, 7,858 and 1,214
admitted users had no link for over 5 s, which counts as `lost_admission`. The deferral ends with passes
that catch up on standbys, and none of its nine runs had that violation.

The longer queue cut the repetitions by a sixth and did not raise the rate. On an overloaded machine it
lost the leadership in both of two runs.

In those runs, catching up began after 3 s even if newcomers still waited. It now begins when none
waits. With 500,000 requests, that took the longest answer from 5.8 to 4.3 s and the violations from
39,414 to 0. That is one run each on a shared machine; the table was not measured again.

## Keeping a burst out of the message handler

The deferral released all standbys together, and a large network collapsed when it ended. A quota per epoch
replaced it. Each row below is one run of seed 101 on a machine that other jobs saturated, so only the counts
and the collapses are significant. Each row adds to the one before it.

| Change | Datagrams received | Reports | Admitted by the end | Leader CPU, s |
|---|---|---|---|---|
| None | 219,000 | 1,603,000 | all, after 8.7 s | 9.4 |
| A quota instead of the deferral | 196,000 | 1,048,000 | all, after 8.4 s | 8.8 |
| Newcomers decided tile by tile; a queue of 1,000,000 | 240,000 | 1,298,000 | 993,000 | 9.0 |
| Receipts state the backlog | 327,000 | 14,000 | 540,000 | 9.0 |
| A burst's requests wait undecoded | 113,000 | 446,000 | 999,900 | 9.3 |
| At most 250,000 decoded; the planner's fast path; a cheaper forecast | 110,000 | 475,000 | all, after 7.5 s | 7.2 |
| The user table is mapped before the burst (rejected) | 105,000 | 510,000 | all, after 7.8 s | 7.2 |

The fourth row is a collapse. Decoding on arrival made the leader's input late. Terminals discarded the late
receipts, backlog included, and access nodes looked unresponsive, which sent the planner into its most
expensive search. The short queue had hidden this by dropping requests.

GCC had removed the calls of a function that only prefetched. `prefetch_object` now has a side effect.

Alternating runs on an idle machine, seeds 101 to 103:

| Commit | Admissions/s | Longest answer, s | Violations | Leader CPU, s |
|---|---|---|---|---|
| `4d79b0a` | 123,000 to 145,000 | 5.9 to 7.2 | 92,000 to 394,000 | 8.5 to 9.1 |
| `c1b2022` | 182,000 to 231,000 | 3.4 to 4.5 | 0 | 4.8 to 5.7 |

## A flood after a failover

A new leader dropped uplinks until it had loaded its users, and a host that had never heard the region
waited out its request timeout. Both were changed. The region of `reconnect-flood.toml` ran alone, once per row:

| Change, cumulative | Last repeated request, s | Last newcomer, s |
|---|---|---|
| Those two; the whole scenario had taken 1.21 and 2.12 s before | 1.16 | 2.22 |
| A candidate reads leases during its vote; the planner's fast path | 0.85 | 1.88 |
| Users are loaded in the order of their identifiers, with another seed and no profiler | 0.74 | 1.61 |

## What remains

The target leaves 2 µs per user, and the leader takes 5. In the last profile, first touches of memory took 20%,
which is slow on these virtual machines. Planning took 18%, the forecast 15% and sending 15%. Reaching the
target probably takes replication and planning on separate threads, which was not tried.
