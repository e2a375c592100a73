# What the correctness fixes cost at full size

`skylease run scenarios/zanthe-faults.toml`, seeds 7301 to 7303, run alternately on an idle 32-core machine. Each commit's own checker judged it.

| Measure | 918e892 | e94721a |
|---|---|---|
| Valid runs without a violation | 3 of 3 | 3 of 3 |
| Admitted users | 1,999,989 to 1,999,998 | The same for each seed |
| Minimum-rate availability | 99.9949 to 99.9952% | 99.9946 to 99.9954% |
| Delivered traffic | 407 to 408 Gbit/s | 407 to 408 Gbit/s |
| Cores: controllers; all | 1.32 to 1.51; 11.0 to 12.0 | 1.35 to 1.47; 11.0 to 12.1 |
| Peak memory | 6,773 to 6,781 MiB | 6,895 to 7,089 MiB |
| Generator lag, p99.9 | 5 to 8 ms | 5 to 6 ms |

Only memory lies outside the old range, by 2 to 5%. The scenario has no customers, so it does not show the cost of terminal copies: an independent model tester measured
14 MB of Raft log after 100,000 demand updates, against 2 kB.

In simulation, `convoy` admits 1,327 instead of 1,602 users since requests use only verified quota. The old count had 883 moving ships against an optimum of 868, which shows
only a part of the difference to be wrong. `zone-flood` admits 99.1% of the old count, and `zanthe` the same.

Were `convoy`'s additional admissions wrong? Over its first 40 s, both programs admit 719 in the town. Of the ships, 918e892 admits 771 and 88ec107 603.
`skylease capacity` gives 593 in both, so the old leader exceeded its own rule, through quota that no survey had verified. But a linear program fits 781 at the ships'
starting positions, so up to that count the admissions are not shown to be wrong. The forecast admits 76% of that optimum, which `known_issues/test_forecast_limits.py` records.

The count fell with `cac6469`. Linear programs for the 771 ships that 918e892 admitted, at their starting positions, on a grid of 0.4 s, show where the rest goes:

| Model | Ships |
|---|---|
| Overlapping beams, and any user may move after a failure | 773 |
| Primary beams only, as in the forecast | 654 |
| Also separate failure headroom for each tile and loss, much as in its ledgers | 625 |
| Admitted by the forecast at these positions | 593 |

At their positions after 25 s, the ships and the town fit together: 1,490 of 1,565. So the 771 are still not shown to be wrong, but they fit only if users take the edges of
overlapping beams during the tightest seconds. The later count of 883 exceeds every bound that was computed, the highest being 868. Reaching 98% of 771 needs a forecast with overlapping beams, which was not attempted.

## With border locks and replicated changes

The same seeds, run alternately on one 32-core machine. Each run was followed by `admit_customers.py` with 100,000 customers.

| Measure | 918e892 | e7c9cfa |
|---|---|---|
| Violations | 0; 0; 0 | 0; 0; 0 |
| Generator lag, p99.9 | 6; 6; 5 ms | 6; 6; 31 ms, so the third run is invalid |
| Minimum-rate availability | 99.9948 to 99.9950% | 99.9944 to 99.9948% |
| Delivered traffic | 408 to 409 Gbit/s | 407 to 408 Gbit/s |
| Median answer; slowest | 0.23 to 0.24 s; 1.6 to 1.7 s | 0.34 to 0.36 s; 1.8 to 2.0 s |
| Cores: controllers; all | 1.31 to 1.38; 10.9 to 11.2 | 1.41 to 1.48; 11.1 to 11.7 |
| Peak memory | 6,778 to 6,785 MiB | 7,020 to 7,081 MiB |
| Customers: durable; all admitted | 3.0 to 3.5 s; 4.3 to 4.9 s | 7.2 to 7.5 s; 8.3 to 8.6 s |

With seed 7302, one best-effort restore of e7c9cfa took 45 s without a violation. It was not traced; a restore time includes tunnels.

Single runs with seed 7301 of the source of 88ec107: `zanthe-faults-lossy`, `plane-failure` and `reconnect-flood` were valid without a violation. `zanthe-faults` was invalid
by a lag of 47 ms, with 28 `displaced_minimum`. Moving 100,000 customers with automatic splits took 134 s and broke no promise, but was invalid by a lag of 54 ms.
[`double-grant`](bugs/lock-wait-multiplies-requests.md) has its own record.

## Other scenarios at 59cd28f

One run each, with seed 7401. The last column is the time that the virtual CPUs waited for their host.

| Scenario | Violations | Availability | Generator lag, p99.9 | Wait |
|---|---|---|---|---|
| `plane-failure` | 0 | 99.9964% | 12 ms | 6 s |
| `overload`; `reconnect-flood` | 0; 0 | 99.9992%; 99.9997% | 6; 8 ms | 102 s for both |
| `setting-storm` | 0, and no late user | 99.9992% | 27 ms, invalid | 535 s |
| `zanthe-faults-lossy` | 0 | 99.9932% | 45 ms, invalid | 1,350 s |
| `hot-region` | 1,364 `unadopted_claim`, 6 `slow_restore` | 99.926% | 16 ms | 188 s |
| `correlated-failures` | 847,864 `slow_restore`, 21,931 `unadopted_claim`, 56 `displaced_minimum` | 99.54% | 81 ms, invalid | 500 s |

`correlated-failures` then ran alternately with seeds 7401 to 7403. All six runs were invalid by lag.

| Measure | 88ec107 | c2b2fe8 |
|---|---|---|
| `slow_restore` | 22,851; 25,729; 18,862 | 14,459; 52,146; 66,168 |
| `unadopted_claim` | 136; 112; 398 | 10; 3,867; 393 |
| Longest best-effort restore | 3.6; 3.0; 3.3 s | 17.6; 15.3; 14.9 s |
| Wait | 6; 7; 2 s | 8; 36; 42 s |

The longest best-effort restore may be a regression, although 22a9b20 once had 12.7 s. It was not explained. The simulator does not show it: 1.2 s at 59cd28f, and no violation.
Two traced runs waited over 1,600 s for their host. In each, the one user that was read had lost its units to a plan (`grant_withdrawn`), and had none for over 4 s.

## At the end of the fixes

`zanthe-faults` with seeds 7301 to 7303, alternately, each followed by `admit_customers.py`.

| Measure | 918e892 | cee5fbd |
|---|---|---|
| Violations | 0; 0; 0 | 0; 0; 5 `unadopted_claim` |
| Generator lag, p99.9 | 7; 6; 8 ms | 6; 11; 63 ms, so the third run is invalid |
| Wait of the virtual CPUs | 109; 9; 55 s | 12; 198; 72 s |
| Minimum-rate availability | 99.9948; 99.9950; 99.9948% | 99.9950; 99.9946; 99.9494% |
| Delivered traffic | 408 Gbit/s | 408; 407; 405 Gbit/s |
| Median answer; slowest | 0.23 to 0.28 s; 1.6 to 1.9 s | 0.36 to 0.39 s; 2.0 to 2.1 s |
| Cores: controllers; all | 1.34 to 1.51; 11.0 to 11.6 | 1.42 to 1.56; 11.2 to 12.4 |
| Peak memory | 6,773 to 6,790 MiB | 7,070; 7,066; 7,618 MiB |
| Customers: durable; all admitted | 2.9 to 3.0 s; 4.2 to 4.3 s | 7.1 to 7.7 s; 8.3 to 9.0 s |

Seed 7303 was also the invalid run of e7c9cfa, and has never been invalid at 918e892. The cause was not traced, so a regression is not ruled out.

## The fixes of durability, admission and bookings

`zanthe-faults` on an idle 32-core AMD EPYC, timed alternately with seeds 81501, 81502 and 81503. Both commits admitted the same users and minimums.

| Measure | `040e38ba` | `e18500a3` |
|---|---|---|
| Violations | 0; 0; 24 | 0; 0; 0 |
| Lost epochs per million | 9.96; 9.17; 22.09 | 9.97; 9.03; 9.83 |
| Traffic, Gbit/s | 401.6; 402.2; 393.5 | 402.0; 402.1; 401.8 |
| Cores | 10.7; 9.5; 13.3 | 10.0; 9.8; 9.3 |
| Memory, MiB | 6,182; 6,134; 6,150 | 6,337; 6,316; 6,281 |

The third run of `040e38ba` is invalid by lag: its virtual CPUs waited 795 s for the host's, against 2 to 103 s in the others. The only clear cost is 130 to 180 MiB, which matches the
[position-independent node program](bugs/node-program-without-randomization.md) and the [larger forecast](restricted-minimums.md).

## The fixes of floors, ranks, clocks and the throttle

`zanthe-faults` on an idle 32-core AMD EPYC, timed alternately with seeds 830001, 830002 and 830003. All six runs are valid and have no violation, and both commits admitted the same users and minimums.

| Measure | `074e11e7` | `ebbb448d` |
|---|---|---|
| Lost epochs per million | 10.26; 8.63; 9.08 | 9.20; 10.12; 8.87 |
| Traffic, Gbit/s | 401.9; 401.4; 401.9 | 401.8; 401.5; 401.9 |
| Cores | 9.38; 9.25; 9.34 | 9.48; 9.29; 9.56 |
| Memory, MiB | 6,451; 6,472; 6,479 | 6,573; 6,516; 6,522 |
| Late users after failures | 3,415; 3,826; 4,000 | 4,010; 3,657; 3,846 |
| Late users at settings | 22; 20; 25 | 70; 50; 42 |
| Wall time with the check, s | 165.5; 163.8; 164.3 | 169.1; 168.4; 168.7 |

Cores, memory, late users at settings and the wall time are higher on every seed. None of these was traced.

The first run of fresh seeds from 84000000 on `ebbb448d` failed in `backhaul` (offsets 130, 315, 350, 414, 435, 659, 853), `payloads` (210, 287, 938), `uplink` (683) and `bookings` (210), of 1,000 each, and in none of 130 each of `no-fault`, `single` and `several`.
Offset 210 is an admitted user's [repeated request](bugs/request-without-replicas.md). The others are not traced.
