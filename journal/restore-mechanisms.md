# Restore mechanisms, margins and lease lengths

## Problem

A restore through the leader takes a timeout, a report and a plan, and also a failover if the leader
died. Each mechanism that shortens or hides the gap costs units or messages. These sweeps choose the
defaults of `[scheduler]`.

## Measurement

```sh
python3 benchmarks/sweep_tunables.py mechanisms fade_margin_db grant_epochs lease_epochs
```

All runs are simulations of 58 s on `benchmarks/scenarios/city-and-towns.toml`: a saturated city of
20,000 users with 4,000 minimums, and unsaturated towns of 8,000 users with 2,000. Together they offer
15 Gbit/s. Every variant admitted all 6,000 minimums. Faults are far denser than in any network, so
only the differences between rows are meaningful. Computing takes no virtual time.

Seeds are 101 to 103; they share the orbits and the fault times.

| Column | Meaning |
|---|---|
| City, Towns | Mean minimum-rate availability |
| Restore, Best effort | Unplanned restore time of minimums and of best effort in ms: the worst over seeds, with or without a leader kill |
| Gbit/s | Delivered traffic |
| Link changes | Per user-minute |
| Plan kB/s, Grants/s | Plan bytes that leaders sent, and grants that access nodes announced, warm-up included |

## Restores and protection copies

`satellite-faults.toml` hits the busiest satellite of the city or the towns every 4 s: eight kills,
four of them with the leader, two pauses and two cuts. *Neither* is the behaviour of the baseline.

| Mechanism | City | Towns | Restore p99 | Restore max | Best effort max | Violations | Gbit/s | Link changes | Plan kB/s | Grants/s |
|---|---|---|---|---|---|---|---|---|---|---|
| Neither | 98.977% | 99.369% | 852 | 852 | 952 | 0 | 7.66 | 1.32 | 47 | 4,872 |
| Restores | 99.557% | 99.746% | 278 | 478 | 378 | 0 | 7.65 | 1.38 | 44 | 5,297 |
| Shared copies | 98.975% | 100.000% | 852 | 852 | 930 | 0 | 7.66 | 1.69 | 51 | 5,257 |
| Both | 99.550% | 100.000% | 278 | 478 | 430 | 0 | 7.66 | 1.54 | 45 | 5,610 |
| Both, dedicated | 100.000% | 100.000% | 0 | 0 | 430 | 0 | 6.42 | 1.38 | 44 | 5,188 |

- Restores remove 57% of the city's lost epochs and 60% of the towns', and take the failover out of
  the restore time. They cost 9% more grants.
- Shared copies remove every gap in the towns, and none in the city, which has no idle units. They cost
  no traffic, 28% more link changes and 8% more grants.
- Dedicated copies remove every gap, and cost 16% of the traffic.

The first two cover different cases at no measurable cost in traffic, so `restore_leases` and
`protection_grants` are both on. Dedicated protection is a choice per user. The 2 s promise holds with
neither.

## Fade margin

In `rain.toml`, losses of 1, 2, 3, 4 and 6 dB start abruptly over all users and last 5 s each.

| `fade_margin_db` | City | Towns | Violations | Gbit/s | Link changes | Plan kB/s | Grants/s |
|---|---|---|---|---|---|---|---|
| 0 | 99.076% | 99.251% | 0 | 7.24 | 0.28 | 62 | 7,238 |
| 1 | 99.370% | 99.459% | 0 | 7.07 | 0.29 | 61 | 7,049 |
| 2 | 99.549% | 99.644% | 0 | 6.90 | 0.31 | 63 | 7,124 |
| 4 | 99.822% | 99.856% | 0 | 6.44 | 0.33 | 65 | 7,099 |

The curve has no knee: each dB costs 2 to 3% of the traffic.
The default of 2 dB halves the lost epochs for 4.7% of the traffic. It is a compromise, and the best
value depends on the climate.

## Grant length

`satellite-faults.toml`, with and without radio loss.

| `min_rate_grant_epochs`, `best_effort_grant_epochs`, loss | City | Towns | Restore p99 | Restore max | Best effort max | Violations | Gbit/s | Link changes | Plan kB/s | Grants/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, 1, 0% | 99.517% | 100.000% | 378 | 478 | 430 | 0 | 7.69 | 1.58 | 45 | 5,538 |
| 2, 1, 0% | 99.549% | 100.000% | 278 | 426 | 430 | 0 | 7.69 | 1.48 | 45 | 5,435 |
| 3, 1, 0% | 99.550% | 100.000% | 278 | 478 | 430 | 0 | 7.66 | 1.54 | 45 | 5,610 |
| 5, 1, 0% | 99.544% | 100.000% | 278 | 426 | 430 | 0 | 7.59 | 1.39 | 45 | 5,499 |
| 3, 2, 0% | 99.431% | 100.000% | 378 | 852 | 578 | 0 | 7.57 | 1.56 | 45 | 5,925 |
| 1, 1, 1% | 99.495% | 100.000% | 378 | 478 | 600 | 0 | 7.68 | 1.52 | 45 | 5,440 |
| 2, 1, 1% | 99.551% | 100.000% | 278 | 426 | 430 | 0 | 7.68 | 1.60 | 46 | 5,633 |
| 3, 1, 1% | 99.545% | 100.000% | 300 | 478 | 441 | 0 | 7.64 | 1.46 | 45 | 5,500 |
| 5, 1, 1% | 99.543% | 99.999% | 278 | 478 | 441 | 0 | 7.60 | 1.55 | 45 | 5,682 |
| 3, 2, 1% | 99.431% | 100.000% | 400 | 578 | 604 | 0 | 7.57 | 1.54 | 45 | 5,897 |

- Best effort stays at 1. A restored minimum waits for best-effort grants to expire, so 2 loses 26% more
  epochs in the city.
- For minimums, 1 loses 7 to 11% more epochs than 3, and 5 delivers up to 1% less. Loss matters little
  because a missing map is requested again.
- The sweep does not separate 2 from 3. The default stays 3, which outlasts two missed maps in a row.

## Lease length

Every controller is killed for 10 s.

| `lease_epochs` | City | Towns | Violations | Gbit/s | Link changes | Plan kB/s | Grants/s |
|---|---|---|---|---|---|---|---|
| 30 | 84.234% | 84.322% | 0 | 6.82 | 2.65 | 43 | 4,397 |
| 150 | 100.000% | 100.000% | 0 | 7.31 | 0.26 | 35 | 3,628 |
| 300 | 100.000% | 100.000% | 0 | 7.31 | 0.26 | 35 | 3,628 |

Leases that expire in the outage end all service, and every link must be added again. The default is
150, the shortest of these that outlasts the outage and the restart. A longer lease keeps a dead
region's units from its neighbours for longer; one region cannot show that cost.

## A full recompute per epoch

`scheduler_benchmark scenarios/setting-storm.toml --seed 101 --no-bounds --seconds 5 --churn-epochs 20
--changed-percent 100`: one planner with 2 million users, in CPU time on an overloaded 32-core machine.

| Users planned in a pass | Median | Longest |
|---|---|---|
| Those that the scenario changes, 20,000 | 24 ms | 31 ms |
| 40,000 that lost a link | 25 ms | 35 ms |
| All 2 million | 1,099 ms | 2,311 ms |

A full recompute takes 11 epochs, 45 times as long as planning the storm's users alone. At that rate the
330,000 users of the storm's tile would take 180 ms, against a budget of 20 ms. The planner is
therefore incremental.

## The resulting design

### Gateway paths

A gateway forwards datagrams between access nodes and controllers without parsing them. An access node probes its active
gateway with one time request per epoch. Only replies count as reachability, so a one-way cut is detected like any other.

Without a reply, the node probes other gateways, one of them in another zone, and switches. If none replies, its maps escalate within
about three epochs: `probe_missed` makes minimums claim elsewhere, `gateway_overdue` makes all terminals do so, and `no_gateway` ends
renewals. A slow relay postpones the last two, but not the first. After a lost reply it probes more often, so that a lossy relay does not look like a cut. Its own stalls count as neither.
While its maps are so late that it [advances](../docs/design.md#cpu-shortage) them by 50 ms or more, each step waits four epochs longer, and it sends no redundant probes.

A node with a contended beam that floors fill by half also sends five probes every 20 ms, which show each cut, delay or pause of 50 ms after its end. The next map says
`was_interrupted`, and users that wait for units claim a first unit.
