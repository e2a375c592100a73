# Where the time goes

The job runs in real time, so a run's length is fixed. What can be short or long is the CPU time for one second of service, and the time of
each phase that users wait for. Each section is one full-size run, made before the next speed work was chosen.

```sh
benchmarks/sample_time.py --output times.csv -- skylease run scenarios/zanthe-faults.toml --seed 30101 --output out
```

`sample_time.py` reads every thread's user, system and run-queue time from the kernel every 2 s. Phases come from `export admissions`, `export epochs` and the report.
On one machine, the "machines" of a phase are the node processes that take part in it.

## 2 million users at 28c99c20

`zanthe-faults`, seed 30101, one run on a virtual machine with 32 AMD EPYC cores and no other job but the sampler and 20 s of `perf`: 1,462 processes, 140 s.
Valid, 0 violations, 25.2 lost epochs per million, worst tile 99.917%, 402.2 Gbit/s, 5th percentile 152 kbit/s, 7.2 GiB.

| Phase | Limit, and how it is counted | Half | 90% | Slowest 1% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Arrivals, by blocks of 50,000 users: the last admission of those who asked in the first 10 s | 10.2 s: the arrivals, a round trip and a commit | 11.08 s | 11.13 s | | 52.5 s | The workload: 6 users lost their coverage just as they asked |
| One best-effort request | 0.2 s: two round trips of 100 ms, to the leader and to its quorum | 330 ms | 376 ms | 387 ms | | Waiting for the next planning pass |
| One request for a minimum | 0.4 s: two more, to the registry and to its quorum | 1,079 ms | 1,230 ms | 1,286 ms | 1,826 ms | Waiting for others. 99.97% of the slowest 1% of all requests are minimums, and their median is the same in every second of the arrivals, so it is no queue |
| A planning pass, over 10 leaders, in the median epoch | 0.14 ms: 0.014 cores in [the roofline](roofline.md), over 10 leaders | 4.6 ms | 6.8 ms | 13.5 ms of all passes | 7.7 ms; 60.6 ms once | More work in single epochs. The leaders' means are even, 4.5 to 6.2 ms |
| A failover, 8 of them | About 0.3 s: detection, then round trips for the vote and the fence | 522 ms | | | 627 ms | Waiting for round trips: 117 to 231 ms for the vote, and up to 324 ms more for the leases |
| The restore of a minimum after a fault | 0 with a copy; 100 ms, one map, without | 0 ms | | 251 ms | 251 ms | A fault: a cut takes longest to detect |

Cores, as means from 20 to 138 s, and in brackets during the arrivals:

| Role | Computing | In the kernel, mostly sending and waking | Waiting for a CPU | Threads on disk | Busiest thread | CPU seconds per process: half; 90%; most |
|---|---|---|---|---|---|---|
| 1,327 access nodes | 3.36 (3.85) | 1.90 (2.12) | 18.8 (26.2) | 0 | 5% | 0.42; 1.12; 2.7 |
| 40 terminal hosts | 2.90 (3.85) | 0.76 (1.25) | 4.0 (7.4) | 0.02 | 25% (30%) | 13.1; 16.9; 29.0 |
| 50 controllers | 0.98 (2.99) | 0.35 (1.34) | 1.7 (6.8) | 0 (2.4) | 20% (26%) | 1.4; 14.8; 17.4 |
| 40 gateways | 0.52 (0.63) | 0.61 (0.67) | 3.3 (4.7) | 0 | 6% | 3.8; 5.1; 6.4 |
| 5 registry replicas | 0.05 (0.49) | 0.03 (0.30) | 0.1 (2.0) | 0 (0.4) | 5% (20%) | |
| All | 7.8 (11.8) | 3.7 (5.7) | 27.9 (47.1) | | | |

All other time is sleep until the next timer or message. The hypervisor took 1.1 cores.

**The nodes use 11.5 cores. The limit is 1.1 for the work alone, and about 5.5 with one process per node and today's protocol logic.**

- The machine is 42% busy, yet access nodes wait for a CPU 3.6 times as long as they run. They work at the same instants of an epoch, so the peak within an epoch
  is what delays maps, and not the mean.
- An access node runs its loop 3.7 times and sends 8.9 datagrams per epoch. The profile is flat: the largest function, `WorldRadio::get_best_snr_db`, has 3.8% of the busy samples, and `malloc` 3.0%.
- No thread is near a whole core, so there is no long tail of work at this size. The nodes need less work each, and minimums need fewer waits in a row.

## The question for more machines

A simulation of the first 20 s of `zanthe-10x-hotspots` with charged work, on one machine, found the first limit: at 28c99c20 the registry admitted only 524,143 of
1,365,000 minimums in 20 s. It also charged 111 cores. It cannot run in real time, and it has no kernel, no packets of 1,500 bytes and no nodes that share a CPU.

**Do 20 million users keep the promises in real time on 200 cores with an MTU of 1,500? If not, which role or link is saturated first, and in which phase?**
The smallest cluster that answers this has those 200 cores, as 25 machines, and one more that runs no node and checks the history.

## 20 million users on 200 cores at 9fc3c608

25 virtual machines of 8 AMD EPYC cores: 8 for terminal hosts, 9 for access nodes, 8 for controllers, gateways and the registry. Their speeds differed by a factor of 2.4 in a short test.
Their network is a tunnel in user space with an MTU of 1,500, which runs on the same cores.

**Both runs collapsed, and did not recover.** Neither history was checked.

| Run | Admitted at the end | Of them minimums |
|---|---|---|
| `zanthe-10x-hotspots`, seed 32001 | 10.2 million | 58 |
| A diagnostic without crowds and faults, whose 18.7 million users arrive over 50 s; seed 32002. Four contended machines were replaced | 4.0 million | 27,000 |

No phase finished, so there are no tails. Cores in the second run, from 30 to 70 s:

| Machines | Cores | Nodes computing | Nodes in the kernel | Launchers, mostly forwarding | Tunnel, sampler, system | Taken by the hypervisor | Threads waiting for a CPU |
|---|---|---|---|---|---|---|---|
| Terminal hosts | 64 | 38.1 | 5.4 | 2.6 | 3.5 | 11.5 | 320 |
| Access nodes | 72 | 25.5 | 11.9 | 6.2 | 11.5 | 8.1 | 1,780 |
| Controllers, gateways | 64 | 31.3 | 9.8 | 5.0 | 9.1 | 5.2 | 400 |

So the nodes got 122 of the 200 cores, and spent them on a fifth of the users. The loop:

1. On the access nodes' machines, the two forwarding threads were runnable all the time and got about a third of a CPU each, despite a niceness of -10. Those machines dropped a tenth of their packets, none at a node's socket.
2. Probes failed. At the end, 60% of the access nodes had no gateway, after 690,000 switches.
3. Terminals lost 12.5 million links and made 16.5 million restores. Leaders reset 174,000 sessions, and answered `commit_timeout` 43 million times.
4. That is more work for 1: 4.2 million datagrams per second.

The registry reached term 145, so best effort was admitted while minimums were not.
My guess that the burst of 2 million arrivals per second was the cause was wrong: a fifth of that rate collapsed within 10 s too.

**The next question:** the forwarders now have a niceness of -20, the registry has a higher priority and longer timeouts, retries back off, and leaders open fewer sessions.
Does that end the collapse on 200 cores? If not, do 400 pass? One machine has no forwarder beside 1,600 nodes and no tunnel, so it cannot tell.

## 20 million users on 200 and 400 cores at ad62ea5f

Fresh machines of the same kind, one run each of the whole `zanthe-10x-hotspots`. The launchers and nodes ran with a niceness of 5, so that the tunnel came first.
The changes were not measured one by one.

**200 cores (seed 32003) no longer collapse, but are saturated throughout.** 17.5 million users were admitted after 80 s, with 1.19 million minimums, of which 1.07 million were served.
The registry kept its leader, and 14,475 access nodes had a gateway. Regions started 989 terms. The history was not checked.

**400 cores (seed 32004) serve them.** 19.6 million were admitted, and 1,430,645 of 1,430,813 minimums served at the end. 365,000 were refused, nearly all for the best-effort floor.

| Phase, 400 cores | Limit | Half | 90% | Slowest 1% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Arrivals: a machine of terminal hosts has 99% of its users admitted, to 2 s | 10.4 s | 14 s | 18 s | | 24 s | More work: the later eight have 102,000 minimums or more instead of 67,000. The last also lost up to 38% of its CPU time to other guests |
| One request | 0.2 to 0.4 s | 376 ms | | 2,307 ms | 4,944 ms | Not traced |
| The restore of a minimum after kills and pauses | 0 to 100 ms | 501 ms | | 2,821 ms | 4,621 ms | Not traced |
| A planning pass | | 10.9 ms | | 49.8 ms | 227 ms | Not traced. The busiest controller thread used 80% of a CPU |
| A failover, 6 of them | About 0.3 s | 478 ms | | | 493 ms | Waiting for round trips |

The run **failed, and is invalid** by a generator lag of 53 ms: 99.925% availability, and 92.6% in the worst tile, which is in the Pacific. It had 49,371 `unadopted_claim`, 43,119 `slow_restore`,
7,833 `displaced_minimum`, 5,991 `unserved_minimum`, 65 `leaked_lease` and one `lost_admission` (no link for 6.5 s), and no double grant. 56% of the lost epochs are missed maps, and 30% changes of beam.
The history of 6.3 GiB was not kept. No machine was destroyed or partitioned.

Cores from 20 to 76 s, with 400 and, in brackets, with 200:

| Machines | Cores | Nodes computing | Nodes in the kernel | Launchers | Tunnel, sampler, system | Taken by the hypervisor | Threads waiting for a CPU |
|---|---|---|---|---|---|---|---|
| Terminal hosts | 128 (64) | 60.2 (39.3) | 7.8 (6.0) | 4.8 (3.5) | 15.6 (8.5) | 7.0 (4.2) | 165 (341) |
| Access nodes | 144 (72) | 38.3 (29.8) | 12.1 (9.2) | 11.5 (8.3) | 19.2 (12.9) | 13.6 (6.6) | 739 (3,458) |
| Controllers, gateways | 128 (64) | 23.8 (28.9) | 7.8 (10.1) | 5.6 (5.2) | 14.2 (11.0) | 10.9 (4.3) | 70 (412) |

The nodes use 150 cores, or 7.5 per million users. That is 1.45 times the 5.2 of 2 million users on one faster machine, and 14 times the limit of the work alone. Few threads were on disk: 1.6 on average.

What stands in the way of 200 cores:

- **The machines are busy, so each needs less to do.** The nodes' mean of 150 cores and about 70 for forwarding and the tunnel exceed 200 before any peak.
- **Terminal hosts take 68 cores, 1.6 times as much per user as with 2 million.** They made 34 million restores and 655 million reviews in 80 s; `zanthe-faults` has 0.3 and 82 million in 140 s.
  Most restores came through group grants (19.6 million), and 5.9 million links were lost. My guess is late maps, of which there were 984,000, from the machines that lost 40% or more of their CPU time. That was not traced.
- **4.9 million datagrams per second**, half of them from access nodes, which had 186,000 sessions with terminal hosts. That is 460 access nodes per host, against 143 with 2 million users.

`check` of that run spent its first 8 minutes on one thread, because it read all plans once per region after a fault had emptied a disk. It now reads them once. The rest took 11 minutes on 8 cores.

## The question after the fixes to hot regions

`hot-region` still fails three of three seeds on 32 idle cores, so no number of machines makes `zanthe-10x-hotspots` pass, and 50 million users are not worth a run yet. Three things cannot be learnt on one machine:
no simulation has reproduced the 34 million restores or the `lost_admission` of the run on 400 cores, and no machine has been lost or partitioned at this size since the registry exists.

**With 20 million users, do the loss of the registry leader's machine and the partition of another, each during a crowd, cost an admission or grant a unit twice? And do the restores
remain once terminal hosts and access nodes have idle CPUs?** 200 cores were saturated. At 400, those two roles' machines were 70% busy and the controllers' 48%, so the smallest cluster
that answers this has 20 machines for each of the two, 13 for controllers and gateways, and one that checks: 424 cores for the nodes. One run.

## 20 million users with a lost and a partitioned machine, at 49affbe2

Fresh machines of the same kind. Other guests took 2 to 59% of their busy CPU time, with a median of about 15%. Each row is one run.

| Run | Machines: terminal hosts; access nodes; controllers; gateways | Result |
|---|---|---|
| 49affbe2, seed 40701 | 20; 20; 13 for both | **Collapsed.** The hosts that were read had half of their users and 5% of their minimums admitted, from 14 s to the end. Not checked |
| c8d99eb3, the same seed and machines, for 40 s | The same | **Collapsed** in the same way, so the fixes to hot regions are not the cause |
| 49affbe2, seed 40702, without the five most contended machines: 384 cores | 16; 16; 9; 7 | Served 19.6 million, and 1,422,351 of 1,430,967 minimums at the end. **Failed and invalid** |

**The collapse.** My reasoning that 13 machines suffice, because 16 had been 48% busy, was wrong: that was the mean after the arrivals. The 13 had 1 to 22% idle time, and three of them lost half of their time to other guests.
The region that was read reached term 72, and committed nothing after 23 s. The controllers of one machine answered `commit_timeout` 57 million times. Those answers and the repeated requests all pass the gateways,
whose traffic shares each machine's forwarder and tunnel with Raft. So the overload probably sustains itself by delaying heartbeats past the election timeout of 290 ms. The third run changed the layout and
the machines together, so it does not isolate that. Not tried: election timeouts that grow after lost terms, and a path for Raft that bypasses the bundles.

**The third run** added two faults to the scenario's. From 41.3 to 51.3 s, all nodes on the machine of `registry:0`, which leads at the start, were killed and lost their disks. From about 65 to 70 s, the network
partitioned another controller machine, of which the checker knew nothing. That was 4 s after the last crowd, not during it.

| Measure | Result |
|---|---|
| `double_grant`, `stale_term`, `version_regression`, `overcommit` | 0 |
| `slow_restore`; `unadopted_claim` | 167,045; 101,896 |
| `unserved_minimum`; `displaced_minimum` | 25,051; 18,277 |
| `unanswered_request`; `leaked_lease`; `lost_admission` | 18,691; 200; 13 |
| Availability | 99.55%: 95.1 to 99.0% in the hot spot, 99.1 to 99.2% in the ocean fleets, 99.85% for rural users |
| Restore of a minimum after kills and pauses, median; p99 | 575 ms; 11.9 s |
| Slowest of 21 failovers; slowest answer | 1,172 ms; 7.6 s |
| Generator lag, p99.9 | 103 ms |
| `check`, on 8 cores | 18 minutes |

This is worse than the run on 400 cores, which had neither fault, other machines and an earlier program.

Two of the 13 `lost_admission` were read. Each was a best-effort user whose three links were removed within 250 ms, at 49 s, and who got new ones 8 and 13 s later. The one whose requests and grants were read
had not asked again, and its region was still in term 1, so no ledger had forgotten it. Why the links ended is not traced. The history of 6.6 GB was not kept.

| Machines, from 20 to 76 s | Cores | Nodes | Launchers | Tunnel, sampler, system |
|---|---|---|---|---|
| Terminal hosts | 128 | 69.4 | 5.0 | 14.3 |
| Access nodes | 128 | 54.3 | 10.6 | 17.5 |
| Controllers and registry | 72 | 28.0 | 2.8 | 6.1 |
| Gateways | 56 | 6.9 | 3.2 | 8.7 |

**The restores remain:** 39 million, after 1.4 million late maps, spread evenly over all 16 host machines. The second question is still open, because those machines were 69% busy and not idle.
A simulation of 600,000 rural users under the same 12,000 satellites and relay loss, without charged work, had 28 restore grants among 18,800 best-effort users in 10 s, so they are no property of the dense sky.
On the four access machines that were read, about 80% of the nodes' loop iterations were polls for a CPU shortage, at a mean load of 64%. About 900 nodes on 8 cores send their maps at the same instant of an epoch.
That peak is the first thing to try: fewer sessions per node, or maps that are spread over the epoch.

## 2 million users at fcdbfdfd, before the work on overload

`zanthe-faults`, seed 51001, one run on a virtual machine with 32 AMD EPYC cores, from which other guests took 3.5 cores. It is invalid by a lag of 22 ms, with 0 violations,
10.4 lost epochs per million and 399 Gbit/s. The same scenario takes 9.3 to 10.0 cores on a quiet machine.

| Phase | Limit, as above | Half | Slowest 1% | Last | Why the last were last |
|---|---|---|---|---|---|
| One request | 0.2 s, or 0.4 s for a minimum | 341 ms | 1,296 ms | 1,750 ms | Waiting for others: the slowest 1% are minimums. One request was sent 6 times |
| A planning pass | 0.14 ms | 8.5 ms | 23.0 ms | 68.4 ms | Not traced |
| A failover, 8 of them | About 0.3 s | 542 ms | | 756 ms | Waiting for round trips |
| The restore of a minimum after a fault | 0 to 100 ms | 0 ms | 114 ms | 248 ms | A fault: a cut takes longest to detect |

Cores, as means from 20 to 136 s, and in brackets during the arrivals:

| Role | Limit | Computing | In the kernel | Waiting for a CPU | Threads on disk | Busiest thread |
|---|---|---|---|---|---|---|
| Access nodes | 2.0 | 3.32 (2.75) | 1.87 (1.62) | 28.6 (30.6) | 0 | 5% |
| Terminal hosts | 1.7 | 3.81 (4.50) | 0.66 (1.55) | 6.0 (9.8) | 0 | 32% (41%) |
| Controllers | 0.7 | 1.59 (3.21) | 0.46 (1.97) | 2.9 (10.1) | 0 (0.6) | 26% (32%) |
| Gateways | 0.6 | 0.50 (0.51) | 0.82 (0.90) | 4.5 (5.4) | 0 | 6% (8%) |
| Registry | | 0.11 (0.52) | 0.06 (0.29) | 0.3 (2.8) | 0 | 8% (30%) |

The limits are those of [node-cost.md](node-cost.md#limits). **The machine was idle for 57% of the samples, yet access nodes waited for a CPU 5.5 times as long as they ran.** They all work at the same instant of an epoch.
The profile is flat: `WorldRadio::get_signal` has 1.9% of the busy samples, and no other function has more than 1.6%. So the work has three parts: spread the peak, give hosts and access nodes less to do, and keep a shortage from creating more work.

## The question after the work on overload

Requests now have flow control, lateness no longer starts elections, and late access nodes keep their users. One machine shows that for 2 million users, but it has no forwarder that Raft shares with requests, and no 900 nodes on 8 cores.

**Does `zanthe-10x-hotspots` keep its promises on 400 cores, with controllers beside gateways and a machine lost at a peak? If not, what are the first violations, and which role is late first?**
The smallest cluster that answers this has those 400 cores, as 50 machines, and one that checks. The layout that collapsed had 13 machines for controllers and gateways, so this one has 14.

## 20 million users on 400 cores at 760cc862

Fresh machines of the same kind, with an MTU of 1,500: 18 for terminal hosts, 18 for access nodes, and 14 for controllers, gateways and the registry together. The `develop` build, seed 54001, one run. No machine was exchanged:
other guests took 65 of the 400 cores, and over 3.4 of 8 on five machines. One control machine lost its power at 49 s, a second before Mecca's leader and five satellites fail, and started again at 55 s.

**It no longer collapses, but it failed and is invalid**, by a generator lag of 180 ms.

| Measure | 49affbe2, with separate gateways | 760cc862 |
|---|---|---|
| Admitted | 19.6 million | 18.1 million; 1.88 million `overloaded` at the end, 1.06 million of them on one machine |
| `lost_admission`; `leaked_lease` | 13; 200 | 0; 0 |
| `slow_restore`; `unadopted_claim` | 167,045; 101,896 | 557; 4,622 |
| `unserved_minimum`; `displaced_minimum` | 25,051; 18,277 | 23,808; 1,328 |
| `unanswered_request` | 18,691, from the first transmission | 59,966 of 50 million, from the arrival; the slowest took 7.3 s |
| Availability | 99.55% | 99.78%; 97% of the lost epochs are missed maps |
| Restores, with group restores; late maps | 39 million; 1.4 million | 31 million; 1.2 million |
| Cores of the nodes | 162 | 137 |

The 100 regions had 146 leaderships, 27 of them handovers. The earlier run also had a partition, and other machines, so the columns do not isolate the changes.

| Machines, from 20 to 73 s | Cores | Nodes computing | Nodes in the kernel | Launchers | Tunnel, sampler, system | Taken by the hypervisor | Threads waiting for a CPU |
|---|---|---|---|---|---|---|---|
| Terminal hosts | 144 | 44.5 | 7.8 | 4.8 | 15.7 | 23.5 | 122 |
| Access nodes | 144 | 33.0 | 11.9 | 10.0 | 18.2 | 20.7 | 684 |
| Controllers, gateways, registry | 112 | 26.5 | 10.3 | 5.1 | 15.9 | 20.7 | 150 |

`check` lists five examples of each counter. These were read from the history:

| First violations | What the history shows |
|---|---|
| `unanswered_request`, from 0.3 s | The request window sent the request 4.2 s after the arrival, without a refusal before, and its answer took 0.9 s |
| `displaced_minimum`, from 12.3 s | The primary's maps are late, so the terminal promotes its copy. The standby withdraws that floor after one epoch, on a nearly empty beam, and a new claim follows an epoch later. Two users show this sequence |
| `unadopted_claim`, from 19.3 s | Five regions at once. The one claim that was read was adopted after 2.3 s, in term 1. The cause is not traced |
| `unserved_minimum` and `slow_restore`, from 25 s | All ten examples are users of one host, whose machine lost 55% of its CPU time. Its 11,258 minimums are clinics all over the world and ships, so it got 4,200 datagrams per epoch, and had 793,483 late maps: two thirds of the cluster's |

**The slowest machine sets the result.** The throttle protected one of the two slow host machines, by refusing 96% of its users. On the other it could not: that host's minimums were admitted while the machine was still fast enough, and a host's cost follows the access nodes that it hears, not its users.

The unsent request is now refused after 2.3 s, which only a unit test shows. The other three have small relatives in `tests/fault_search/known_failures`, and no fix:

| Case | Shows | Tried in vain |
|---|---|---|
| `scattered_users_saturate_their_host` | 2,000 ships within 6,000 km are served fully with 5% of a CPU, for 91% of the run with 3%, and not at all during a shortage with 1.5%. Within 100 km, 1.5% suffices. A saturated host applies every map late, instead of some in time | |
| `late_access_nodes_withdraw_a_floor` | A silent withdrawal on a nearly empty beam. 4 of 6 seeds fail, three of them by a false loss of the gateway instead. It is not shown to be the same sequence | Pauses of 0.1 to 0.4 s of one satellite or of many, also during arrivals and with a slow relay: 78 runs passed |
| `slow_control_machine_answers_late` | `unadopted_claim` and `unanswered_request` with a slow control CPU, in 1 of 8 seeds | |

The run was not repeated on 200 cores, or with the later changes, because 400 cores had failed for reasons that these cases show on one.

## 2 million users at e043ecd2, after the work on overload

The same seed and machine as at fcdbfdfd, one run. Other guests took 0.2 cores instead of 3.5, so the difference between the two tables is not the gain; [the alternating runs](final-measurements.md#the-work-on-overload) are.
Valid, with 0 violations and 9.6 lost epochs per million. The report counts four minimums as never restored after a cut, although the commonest outages of the run last at most 0.3 s and it lost fewer epochs than before. That is not traced.

| Phase | Limit, as above | Half | Slowest 1% | Last | Why the last were last |
|---|---|---|---|---|---|
| One request, from the arrival | 0.2 s, or 0.4 s for a minimum | 362 ms | 1,234 ms | 1,745 ms | Not traced again |
| A planning pass | 0.14 ms | 5.3 ms | 14.0 ms | 71.5 ms | Not traced |
| A failover, 8 of them | About 0.3 s | 523 ms | | 604 ms | Waiting for round trips |
| The restore of a minimum after a fault | 0 to 100 ms | 0 ms | 123 ms | 251 ms | A fault: a cut takes longest to detect |

| Role | Limit | Computing | In the kernel | Waiting for a CPU | Threads on disk | Busiest thread |
|---|---|---|---|---|---|---|
| Access nodes | 2.0 | 2.74 (1.96) | 1.72 (1.22) | 9.2 (22.5) | 0 | 4% |
| Terminal hosts | 1.7 | 3.03 (3.20) | 0.52 (0.91) | 2.1 (4.0) | 0 | 24% (27%) |
| Controllers | 0.7 | 1.09 (2.01) | 0.21 (1.14) | 0.6 (3.1) | 0 (0.8) | 22% |
| Gateways | 0.6 | 0.45 (0.33) | 0.61 (0.63) | 3.0 (3.4) | 0 | 6% (7%) |
| Registry | | 0.09 (0.44) | 0.04 (0.26) | 0.1 (1.3) | 0 (0.2) | 6% (27%) |

What stands in the way of 7 cores, and of a valid run on 10:

- **The cost per process and per pair of processes.** With 44,000 users and the whole network, 040e38b already took 2.7 cores. Access nodes are now the largest role, and their mean rose by 0.2 cores, probably because spread maps find colder caches.
  Hosts of 100,000 users instead of 50,000 took 2.88 cores instead of 3.43, and the cluster 9.41 instead of 9.99, in one pair at 8f904765. Late users rose from 4,099 to 5,600 and lost epochs from 8.4 to 10.6 per million, so the default stays.
- **The work per change of demand is the same:** 17 million reports and 32 million planned users in 140 s. Reviews fell only from 82 to 70 million.
- **The profile is flat.** No function of the nodes has over 2.1% of the busy samples. Prefetching and LTO gained 1 to 7% and 2 to 4% of an access node.
