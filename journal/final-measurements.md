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
