# The runs behind docs/performance.md

Machines A and B are 32-core AMD EPYC virtual machines on shared hosts. Each run on A had its machine to itself.

| Commit | Machine | Scenario and seeds | Outcome |
|---|---|---|---|
| `baseline` | A, alternating with the next row | `zanthe-faults` 11, 12, 13 | 181,778, 1 and 4 violations. Seed 11 collapsed during the admission burst |
| `5399cd3` | A | `zanthe-faults`, `setting-storm` 11, 12 | Passed |
| `5399cd3` | A | The same, 13 | **Invalid and failed.** The virtual CPUs waited 2,051 s for the host in 284 s, against 11 and 27 s for the other seeds. Availability was 89.0% and 3.7%, and generator lag 1.1 and 3.2 s at p99.9 |
| `4fcf86f` | B | The same, 13 | Passed |
| `4fcf86f` | A | `reconnect-flood` 11, 12, 13; `zanthe` 12; `zanthe-faults-dedicated` 11 | Passed |
| `4fcf86f` | A | `controllers-down` 11, 12, 13 | No violation, but invalid by generator lag each time, so the lag is the product's own. Not profiled |
| `ffb0f65` | A | `double-grant`, `overload`, `zanthe-faults` 7 | Passed |
| `4fcf86f` | B | `overload` 13 | Passed |
| `4fcf86f` | B, beside two single-threaded jobs | `double-grant` 13 | **Invalid and failed:** 36,491 missed time limits, at a generator lag of 25 ms |
| `f482615` | A | `double-grant` 12 | Passed |
| `f482615` | A | `double-grant` 11 | **Valid and failed:** 1,093 `unserved_minimum` after missed grant maps, the first at 7.8 s. Not diagnosed |
| `f482615` | A | `double-grant` 13 | **Invalid and failed:** 1.4 million missed time limits from 2.9 s, with 172 s of waiting for the host |

The failures under host contention showed a real weakness: when CPU was short for many seconds, retries kept the cluster
overloaded. [lateness.md](lateness.md) covers only stalls under a second.

## After the changes to overload, failover and the planner

[cpu-shortage.md](cpu-shortage.md) removed that collapse. From `248639c` on, 20 GiB of machine A's memory were touched once before the
first run, because a first touch costs 3 ms per MiB on these machines.

| Commit | Machine | Scenario and seeds | Outcome |
|---|---|---|---|
| `c1b2022` | A | `admission-burst` 101 to 103 | Passed. On B, saturated by other jobs, it missed the 5 s limit in every run |
| `d603efa` | A | `setting-storm`, `overload`, `reconnect-flood` 11; `controllers-down` 12 | Passed |
| `d603efa` | A | `double-grant` 12 | **Invalid,** without a violation: lag 38 ms, with 388 s of waiting for the host |
| `d603efa` | A | `zanthe-faults` 13 | **Invalid and failed:** the terminal hosts stalled for 6.5 s, which gave 134,256 missed time limits. Service returned. The cause is unknown; a pause of the machine or a [blocked history write](history-writes.md) would both explain it |
| `baseline` | A, alternating with the next row | `zanthe-faults` 11, 12, 13 | 8, 1 and 1 violations |
| `248639c` | A | `zanthe-faults`, `double-grant` 11, 12, 13 | Passed. A monitor saw no stall of the machine |
| `de97f41` | A | `setting-storm`, `reconnect-flood`, `controllers-down` 11, 12, 13; `overload` 11, 13 | Passed. The storm with 375 late users had 259 s of waiting for the host, the others 60 s |
| `de97f41` | A | `overload` 12 | **Invalid,** without a violation: lag just over 20 ms |
| `de97f41` | B | `zanthe-faults-dedicated` 11, 12, 13 | Passed |
| `de97f41` | B | `overload`, `zanthe`, and `zanthe-faults` without restores or copies, 14 | Passed |
| `de97f41` | B, beside a fault search | 100 leader kills each of Skylease and etcd | etcd's p99 had been 1,861 ms in an earlier run |

The scheduler's figures precede `248639c`; see [planner-speed.md](planner-speed.md).

## After the changes to shortages, admissions and timeouts

All runs were on A, with new seeds, and none was repeated. The wait is the time that the virtual CPUs waited for the host.

| Commit | Scenario and seeds | Wait | Outcome |
|---|---|---|---|
| `baseline`, alternating with the next row | `zanthe-faults` 31, 32, 33 | 50, 3 and 5 s | Valid, with 126,178, 9 and 6 violations. Their kinds were not recorded |
| `c949485` | `zanthe-faults`, `double-grant`, `overload` 31, 32, 33 | 12, 9 and 9 s for a seed's three runs | Passed |
| `bcfdd5b` | `setting-storm`, `reconnect-flood`, `zanthe`, `zanthe-faults` 31 | 22, 30, 3 and 4 s | Passed |
| `bcfdd5b` | `zanthe-faults-dedicated` 31 | 17 s, with the next row | Passed |
| `bcfdd5b` | `controllers-down` 31 | See above | **Invalid,** without a violation: lag 25.7 ms |
| `bcfdd5b` | `correlated-failures` 31 | 15 s | **Invalid and failed:** lag 22.2 ms, 38 `slow_restore` and 5 missed epochs. In the first example, an idle user's grant came 2.019 s after the kill |

Some figures are worse than at `248639c` and `de97f41`. The seeds differ, and none of these was diagnosed.

| Scenario | Measure | Before | After |
|---|---|---|---|
| `controllers-down` | Generator lag, p99.9 | 13 to 20 ms | 25.7 ms |
| `reconnect-flood` | Availability; user-epochs lost to `first_grant` | 99.9996%; 0 | 99.9989%; 550 |
| `zanthe-faults` | Availability | 99.9962 to 99.9963% | 99.9957 to 99.9961% |
| `zanthe-faults` | Longest restore of a minimum after a cut | 253 ms | 301 ms |
| `zanthe-faults-dedicated` | Users not admitted | 0.2% | 0.33% |
| `zanthe-faults`; `double-grant` | Memory | 5.8; 7.3 GiB | 5.9; 7.5 GiB |

The largest storms of `zanthe-faults` had no late user. Over all its storms, the run at `bcfdd5b` had 2,939 after failures and
472 at settings.

## Floor tables

`skylease run SCENARIO --seed N` on one 32-core AMD EPYC virtual machine. [docs/performance.md](../docs/performance.md) has seed 52
at `94bcef7`. Old and new alternated only once, so the difference in availability (99.9965% and 99.9960%) is not established.
A niced job of up to three processes ran beside `overload` and `double-grant`, and possibly the next runs. Earlier runs:

| Scenario | Seed | Code | Result |
|---|---|---|---|
| `zanthe-faults` | 1 | Earlier | Invalid on a busy machine; 0 violations, 99.9952% |
| `zanthe-faults` | 51 | Sweep of 1 s | 0 violations, 99.9960%, 415.5 Gbit/s, 9.0 cores, failover 623 ms, planning p99 6.8 ms |
| `plane-failure` | 1 | Earlier | 0 violations, 99.9946% |
| `correlated-failures` | 3, 4, 4 | Sweep of 1 s | Invalid by lag; 581, 3,928 and 1,017 `slow_restore` |
| `correlated-failures` | 4 | `a14b530` | Valid; 258 `slow_restore`, 257 `displaced_minimum`, 14,788 `unadopted_claim`; 99.84% |

## With the interference model

Each series had a fresh 32-core AMD EPYC virtual machine with 126 GiB to itself. No seed was repeated, and no history was kept,
so the violations are not diagnosed. The wait is the time that the virtual CPUs waited for the host.

| Commit | Scenario and seeds | Wait | Outcome |
|---|---|---|---|
| `a14b530` | `zanthe-faults` 61, 62, 63 | 3 to 6 s | Passed its own checker |
| `9ab0c1f` | `zanthe-faults` 61, 62 | 8 and 3 s | Passed |
| `9ab0c1f` | `zanthe-faults` 63 | 3 s | **Valid and failed:** one `unadopted_claim` of 21 epochs at 90.3 s |
| `22a9b20` | `correlated-failures` 61, 62 | 4 and 1 s | **Invalid and failed:** 6,226 and 8,118 violations. Seed 52 at `94bcef7` was invalid with none |
| `22a9b20` | `zanthe-faults-lossy`, `plane-failure` 61 | 362 and 540 s | Invalid, with no violation |
| `22a9b20` | `overload` 61, 62; `setting-storm` 61 | 271, 1 and 103 s | Passed |
| `22a9b20` | `double-grant` 61 | 459 s | **Invalid and failed:** 64 violations |
| `22a9b20` | `double-grant` 62; `admit_customers.py` 61 | 1 and 0 s | Passed |

## After the handover of idle users

`zanthe-faults`, `a7873f4`, seed 64: valid, no violation, 99.9948%, worst tile 99.833%, 408.1 Gbit/s, 0.54 link changes, 175 kbit/s at the 5th
percentile, failover 647 ms, planning p99 10.3 ms, 10.8 cores, 6.6 GiB. Late users at settings fell to 542. Terminal hosts still use 3.5 cores, so
the lost standbys were not the main cause of that rise. 6 grant-epochs were interfered.

## Figures up to c8d99eb3

`zanthe-faults.toml` with the changes from `c77101a` to `e4276c0` on `bb176eb`: 24 faults in 120 s, 127,100 minimums, and no refusal. The figures are those of
seeds 30201 to 30203, all valid. [The journal](node-cost.md#full-size) has each role's cost and limit.

| Measure | Result | Target |
|---|---|---|
| Violations | 0 | 0 |
| Minimum-rate availability | 99.99904 to 99.99909% | 99.999% |
| Worst-tile availability | 99.958 to 99.975% | 99.99%, **missed** |
| Restore of a minimum after kills and pauses, p99.9; max | 129 to 132 ms; 227 ms | 200 ms; 1 s |
| The same after cuts; when the leader dies too, max | 252 ms; 132 ms | 400 ms; 200 ms |
| Best-effort restore, max | 352 ms | 400 ms |
| [Late users](../docs/report.md) in the largest storm after a failure; at a setting | 0 to 2,354; 0 | 0, **missed** |
| The same in all storms | 2,903 to 3,944; 18 to 20 | |
| Planned handovers of minimums without a gap | 99.9895 to 99.9986% | 99.99%, **missed** in one run |
| Answer to a request, median; max | 0.32 to 0.33 s; 1.7 s | 5 s |
| Failover, max | 558 to 569 ms | 700 ms |
| Planning per epoch, p99 | 11.8 to 13.6 ms | 10 ms, **missed** |
| Missed epochs | 0 | |
| Delivered traffic | 401.8 to 402.2 Gbit/s | 402 Gbit/s, **missed** in two runs |
| 5th percentile of active users' rates | 150.5 to 150.8 kbit/s | 150 kbit/s |
| Best-effort wait, p99 | 429 ms | 500 ms |
| Link changes per user-minute | 0.56 to 0.59 | 0.39, **missed** |
| Cores: controllers; all nodes | 1.7 to 1.8; 10.2 to 10.6 | 1; 6, **missed** |
| Memory | 6.2 GiB | 4 GiB, **missed** |
| Generator lag, p99.9; max | 6 ms; 26 ms | 20 ms at p99.9 |

A restore time includes any tunnel that the user enters before it is served.

### Other scenarios

These are single runs of `59cd28f` with seed 7401, unless a row says otherwise. In a contended run, the virtual CPUs waited over 100 s for their host.

| Scenario | Availability | Result |
|---|---|---|
| `zanthe-faults-lossy`, contended | 99.9932% | **Invalid:** generator lag 45 ms. No violation. Restores take up to 497 ms, best effort 918 ms. 399 Gbit/s, 17.1 cores |
| `plane-failure` | 99.9964% | Passed. Restores take up to 279 ms, best effort 379 ms |
| `setting-storm`, contended | 99.9992% | **Invalid:** generator lag 27 ms. No violation. Restores take up to 169 ms, best effort 328 ms. 8,183 users are refused |
| `overload` | 99.9992% | Passed. 251,599 users are refused. Restores take up to 172 ms, best effort 272 ms |
| `reconnect-flood` | 99.9997% | Passed |
| `double-grant`, seeds 9102 and 9103 at `18837be` | not noted | **Failed.** The first had one `slow_restore`, `displaced_minimum` and `leaked_lease` each, and the second one `displaced_minimum`, all at the end of the arrivals. No block is granted twice |
| `correlated-failures` for 66 s on 24 cores, seeds 9301 to 9303, [a later version](node-cost.md#peaks) | 99.66 to 99.67% | **Invalid and failed:** generator lag 46 to 60 ms, a [known limit](overload.md#limits-under-a-shortage). 1,417 to 11,927 `slow_restore`, 353 to 560 `unadopted_claim`, 0 to 16 `displaced_minimum`. Restores take up to 1.0 s, best effort 2.2 s |

### Not remeasured

These runs precede the interference model, and had no violation.

| Scenario | Commit; seeds | Availability | Result |
|---|---|---|---|
| `zanthe` | `bcfdd5b`; 31 | 99.9987% | Longest unplanned restore 175 ms, best effort 275 ms. Longest answer 1.09 s. 9.8 cores, of which controllers 1.35; 5.7 GiB |
| `zanthe-faults-dedicated` | `94bcef7`; 52 | 99.9998% | Restore of a minimum p99.9 0 ms, max 352 ms. It refuses 7,012 users, where shared protection refuses none. It costs 1.3% of the traffic, and the 5th-percentile rate falls to 132 kbit/s |
| `controllers-down` | `bcfdd5b`; 31 | 99.9989% | No admission is lost. **Invalid:** generator lag 26 ms. Seeds 11 to 13 at `de97f41` were valid, with 13 to 20 ms and 99.9988% or more |

The [journal](five-nines.md) has the cost of shared copies.
In `zanthe` at `9b2371c` or earlier, plans are 1.9 MB/s in total, or 100 bytes/s per beam. A relay path carries 4.7 kB/s per
access node, both directions together. `simulate` takes 41 s for its 80 s, with the check, and `check` alone 6.8 s.

### Components

[testing.md](../docs/testing.md#benchmarks) has the commands. The scheduler rows are three runs of `scheduler_benchmark --seconds 15`,
with all 2 million users on one core: seed 24 for speed, and seeds 21 to 23 for quality. They precede `248639c`.
The customer row is three runs of `cee5fbd`, the failover row is from `de97f41`, and the last two rows are from `9b2371c` or earlier.

| Measure | Result | Target |
|---|---|---|
| 100,000 named customers through the Python client, seeds 7301 to 7303 | durable in 7.1 to 7.7 s, all admitted in 8.3 to 9.0 s | 10 s |
| Failover over 100 kills with 5,000 users, p99, on a busy machine | 521 ms; tuned etcd 2,249 ms | 1 s, and half of etcd |
| Scheduler: 5% changed, p99 | 43 to 53 ms | 25 ms, **missed** |
| Scheduler: cold start | 787 to 907 ms | 100 ms, **missed** |
| Scheduler: storm of 40,000, median | 11 to 13 ms | 5 ms, **missed** |
| Geometric mean rate below the dual bound | `price` 2.01%, with one link 2.07%; `greedy` 2.13%; `max-snr` 4.25% | 0.5%, **missed** |
| Minimums admitted in 300 random overloads, over the optimum | mean 89%, from 72 to 99.5% | 80%, **missed** in 24 |
| Durable admissions in one region, `admission-burst.toml` | [205,000 to 311,000/s](../docs/scaling.md#hot-regions); longest answer 2.3 s | 500,000/s, **missed** |
| Memory with 500,000 users, over 30 minutes | 1,570 to 1,748 MiB; 0.7% in the last 10 minutes | flat |

[journal/association.md](association.md) compares the policies, and
[journal/restore-mechanisms.md](restore-mechanisms.md) gives each restore mechanism's gain and cost.

## Against 701d347 and the first working version

`zanthe-faults`, alternately, three runs of each commit on an idle 32-core AMD EPYC. ea50cac is judged by its own, weaker checker, and has no interference model.

| Measure | 701d347 | 1155d8a1 | ea50cac | 239f9ed0 |
|---|---|---|---|---|
| Seeds | 40401 to 40403 | The same | 40501 to 40503 | The same |
| Violations | 0 | 0 | 7; 1; 0 `slow_restore` | 0 |
| Lost epochs per million | 49.7; 53.0; 53.4 | 8.9; 8.8; 8.6 | 450; 465; 464 | 8.5; 9.9; 8.7 |
| Gbit/s | 408.2 to 408.8 | 402.3 to 402.7 | 418.2 to 419.0 | 401.8 to 402.5 |
| Cores | 11.1 to 11.6 | 9.4 to 9.6 | 13.2 to 14.0 | 9.4 to 9.6 |
| MiB | 7,046 to 7,112 | 6,147 to 6,190 | 5,832 to 5,859 | 6,149 to 6,217 |
| Late users in the largest storm after a failure | 0; 27; 0 | 33; 72; 108 | | 102; 2,360; 0 |

Against 701d347, the worst tile rose from 99.86 to 99.88% to 99.97%. The 5th-percentile rate fell from 175 to 150 kbit/s, and link changes rose from 0.54 to 0.58.
Against ea50cac, the longest restore of a minimum fell from 655 to 252 ms, and from 1,222 to 134 ms with a controller's fault. The slowest failover fell from 927 to 553 ms, and planning p99 from 24 to 12 ms.
The median answer rose from 0.2 to 0.32 s, and the slowest from 1.4 to 1.9 s.

## Other shipped scenarios at c8d99eb3

| Scenario | Seeds | Result |
|---|---|---|
| `reconnect-flood`, `overload`, `zanthe-peak` | 40201 to 40203, idle machine | All nine valid, with no violation |
| `zanthe-backhaul` | The same | Valid, with 31, 0 and 17 `displaced_minimum`; those that were read followed the loss of a zone. 99.9895 to 99.9899%, and 88.6 to 89.0% of the bound. [Since fixed](floor-leases.md) |
| `setting-storm`; `double-grant` | 40101, on 26 cores of a shared machine | Valid; invalid by a lag of 27 ms. No violation in either |
| `bent-pipe`, `oneweb`, `starlink`, `iridium`, `ferries`, `cruise`, `fleet`, `monsoon` | 40301, on 2 cores | All valid, with no violation |

## Later runs on an idle machine

The worst tile of 239f9ed0 above had 99.974, 99.979 and 99.938%. The wait is the time that the virtual CPUs waited for their host.

| Scenario | Commit; seeds | Wait | Result |
|---|---|---|---|
| `double-grant` | 15c33233; 40601 to 40603 | 55 to 102 s | No violation. The first is invalid by a lag of 20.6 ms. Planning p99 62, 40 and 56 ms. 1,655 to 1,727 users late at settings |
| `zanthe-backhaul` | The same | 3 to 145 s | Valid, no violation. 99.9901 to 99.9905% in both directions. Seed 40603 has a maximum of 45 s in `backhaul.restore_ms`, whose p99.9 is 0; not traced |
| `zanthe` | 40d0e097; 40901 to 40903 | 118 to 229 s | Valid, no violation |
| `correlated-failures`, whole, on 24 cores | The same | 116, 6 and 4 s | Invalid by lags of 53 to 66 ms. 101,004, 19,811 and 21,091 `slow_restore`. The earlier 1,417 to 11,927 were shorter runs with a cache that was not merged |

## The work on overload

`zanthe-faults` on 32 idle cores, alternately, with seeds 56001 to 56003. All six runs are valid, have no violation, and refuse nobody.

| | 040e38b | e043ecd2 |
|---|---|---|
| Cores | 10.05; 10.33; 9.60 | 9.56; 8.98; 9.20 |
| Of them: terminal hosts | 3.82; 3.92; 3.61 | 3.29; 3.06; 3.19 |
| Access nodes | 3.58; 3.68; 3.47 | 3.91; 3.73; 3.76 |
| Controllers and registry | 1.73; 1.81; 1.65 | 1.47; 1.35; 1.41 |
| Lost epochs per million | 8.7; 9.5; 8.4 | 9.2; 8.6; 8.0 |
| Gbit/s | 402.3; 402.2; 402.2 | 402.2; 402.4; 402.2 |
| Transmitted requests, millions | 3.4; 3.6; 3.4 | 2.0; 2.0; 2.0 |
| Slowest failover, ms | 642; 545; 538 | 539; 559; 525 |
| Longest restore of best effort, ms | 351; 352; 351 | **628; 651; 601** |
| Late users after failures | 3,435; 3,791; 3,877 | **3,702; 4,612; 4,382** |
| Memory, MiB | 6,132; 6,195; 6,156 | **6,462; 6,494; 6,477** |

The bold rows are costs. About half of the memory precedes this work.

The most users with which 040e38b passes `zanthe-faults` with its whole network (`scale_users.py`), by bisection with four runs at once:

| Confined | Passes | Fails |
|---|---|---|
| Controllers, gateways and registry on 1 core | No size that was tried | 56,000: 11,055 `unadopted_claim`. 110,000: only 36,725 admitted |
| Access nodes on 2 cores | 44,000 | 90,000: 161 `displaced_minimum`. 134,000: 96.9% availability |

The full-size test that moves 100,000 customers during splits passed once at e043ecd2, on 28 cores. No change was made for it, and a scaled run on 6 cores had failed, so it stays an expected failure.

[performance.md](../docs/performance.md#at-the-limits) has the confined runs of e043ecd2, with seeds 57001 to 57010. Earlier single runs of 040e38b admitted everybody on 12, 10 and 8 cores, and lost 15, 400 and 1,178 epochs per million, with 7, 1,303 and 5,306 violations.
e043ecd2 lost 40, 25 and 604. **So the throttle of newcomers is a regression on 12 cores, and a poor trade on 8.** Its signals are probably set off by the peak within an epoch, and by the cost of refusing: 10 to 24 million refusals, each with rows in the history.
On 8 cores, 328,000 users took 7.2 cores. Not tried: longer retry delays, refusals by groups, and a start that is slower while access nodes are late.
With confined access nodes or controllers it fails the other way: about 300,000 users are admitted in the first 10 s, and nothing sheds them afterwards. Gateways on the single core lost contact, with 139,000 switches and 298 leaderships.

`hot-region` passed once, but admitted 1.58 million users, against 1.69 million at 235af738, which had 2,126 `slow_restore` and 495 `unadopted_claim`. Part of its gain can be that smaller load.
