# Runs of large networks

These runs precede the interference model, and most precede claims. [scaling.md](scaling.md) and [locality.md](locality.md) have the
decisions that led to them.

## Scaling curve

Figures of this and the next three sections are from commit bcfdd5b unless stated otherwise, and have not been measured with [claims](floor-table.md#the-resulting-design).
[The journal](scaling.md) lists every run, failed ones included.

The machines are virtual, each with 8 AMD EPYC cores and 32 GiB. Their speeds differed by a factor of 1.5 in a short test,
and the faster ones ran terminal hosts and access nodes. Most lost under 7% of their CPU time to other guests, a few 10 to 27%,
and one, the *contended machine*, 25 to 54%. Their network is a user-space tunnel with an MTU of 60,000 bytes.

Cores are means over the run, of the node processes only: launchers and the tunnel are not counted. Each row is one run of 130 s
with seed 61 on some of the same 50 machines, and kept the five promises. Per user, `zanthe-10x` needs 0.91 times the CPU of `zanthe`.

| Scenario | Users | Processes | Machines | Controllers | Access nodes | Gateways | Terminal hosts | Cores per million users | Datagrams/s | Memory |
|---|---|---|---|---|---|---|---|---|---|---|
| Size 0.1 | 200,000 | 181 | 3 | 0.45 | 0.78 | 0.49 | 0.41 | 10.7 | 29,000 | 0.9 GiB |
| `zanthe` | 2,000,000 | 1,454 | 6 | 1.54 | 4.22 | 0.82 | 2.54 | 4.6 | 203,000 | 6.3 GiB |
| Size 3 | 6,000,000 | 4,550 | 15 | 4.64 | 11.42 | 2.04 | 8.88 | 4.5 | 753,000 | 20 GiB |
| `zanthe-10x` | 20,000,000 | 15,214 | 50 | 15.03 | 32.64 | 5.80 | 29.25 | 4.1 | 2,260,000 | 77 GiB |

`benchmarks/scale_scenario.py SIZE` prints the other two scenarios; size 0.1 keeps all 40 gateways.

| Median process: cores; anonymous memory | `zanthe` | Size 3 | `zanthe-10x` | Maximum at `zanthe-10x` |
|---|---|---|---|---|
| Controller replica | 0.011; 19 MiB | 0.012; 19 MiB | 0.011; 21 MiB | 0.17; 261 MiB |
| Access node | 0.003; 1.3 MiB | 0.002; 1.3 MiB | 0.002; 1.4 MiB | 0.02; 13 MiB |
| Gateway | 0.021; 1.7 MiB | 0.019; 2.2 MiB | 0.015; 3.9 MiB | 0.04; 7 MiB |
| Terminal host | 0.064; 52 MiB | 0.071; 54 MiB | 0.070; 59 MiB | 0.36; 83 MiB |

The busiest node is a terminal host. Killed processes are not in this table, and they include leaders of the two largest regions.

## Ten machines

`zanthe-faults.toml` with seed 61 ran on three machines for terminal hosts, four for access nodes, and three for
controllers and gateways. Each MTU had its own machines. Restore times are the p99.9 and the maximum.

| Measure | MTU 60,000 | MTU 1,500 |
|---|---|---|
| Violations | 0 | 0 |
| Minimum-rate availability | 99.9959% | 99.9960% |
| Restore of minimums after kills and pauses | 151 and 231 ms | 152 and 221 ms |
| The same after cuts | 254 and 300 ms | 255 and 255 ms |
| Restore of best effort after kills and pauses | 333 and 333 ms | 336 and 336 ms |
| The same after cuts | 354 and 354 ms | 355 and 355 ms |
| Slowest of 8 failovers; the target is 1 s | 724 ms | **1,034 ms** |
| Load generator lag, p99.9 | 5.9 ms | 3.9 ms |

With the small MTU, one best-effort user counts as never restored: its train entered a tunnel 255 ms after a cut.

## Ten times the size under faults

| Machines | Role |
|---|---|
| 15 | Terminal hosts |
| 17 | Access nodes |
| 14 | Controllers and gateways |
| 3 | Controllers; these are the machines that fail |
| 1 | The gateways and controllers of zone `south-america` |

A further machine ran no node; it collected and checked the history. All users arrive in the first 10 s. From 30 to 74 s the
scenario kills five busiest satellites, two leaders and a gateway, pauses one satellite and cuts another off. These faults were added:

| Time | Fault |
|---|---|
| 22 s | Two machines with 12 leaders lose power. They start again at 26 s, and have rejoined at about 30 s. |
| 53 to 58 s | The network partitions the zone's machine from all others. The checker is not told. |
| 64 s | A machine with 7 leaders is destroyed. An empty one joins at about 111 s. |
| 80 s | The 2 million users of `manaus` and `kano` ask again within 100 ms. |

Here the contended machine ran controllers and gateways. It was moved there after the runs of [the next section](#slow-machines).
Bold figures miss their target.

| Measure | Target | Seed 61 | Seed 62 | Seed 63 |
|---|---|---|---|---|
| CPU time that the contended machine lost | | 27% | 53% | 54% |
| Violations; refusals | 0 violations | 0; 0 | 0; 0 | 0; 0 |
| Minimum-rate availability | 99.99% | 99.99929% | 99.99935% | 99.99928% |
| Restore of minimums after kills and pauses, p99.9 and maximum | 250; 1,000 ms | 221; 270 | **279**; 279 | **281**; 281 |
| The same after the cut | 500; 1,000 ms | 190; 290 | 189; 189 | 194; 194 |
| Restore of best effort after kills and pauses | 500; 1,000 ms | 321; 370 | 319; 319 | 496; 596 |
| The same after the cut | 500; 1,000 ms | 290; 290 | 289; 289 | 394; 394 |
| Slowest answer to the 2 million repeated requests | 5 s | 0.60 s | 0.78 s | 0.58 s |
| Slowest first answer | 5 s | 2.66 s | 3.49 s | 4.20 s |
| Median and slowest of 21 failovers | 1 s | 0.74; **1.02** | 0.69; **1.58** | 0.74; **1.88** |
| Missed epochs, in about 106,500 passes | | 43 | 417 | 316 |
| Delivered traffic over the bound | 85% | 90.3% | 89.9% | 90.0% |
| Link changes per user-minute; orbits force 0.21 | 0.315 | 0.26 | 0.26 | 0.26 |
| Load generator lag, p99.9 | 20 ms | 9.5 ms | 9.6 ms | 9.8 ms |
| Cores | | 83 | 84 | 85 |

Kills and pauses hit 5,600 to 7,000 minimums per run, so a few that lose one more epoch set the p99.9. With seed 62 those were
25 users of the paused satellite. The p99 is at most 220 ms. The two slowest failovers of that seed were to the contended machine.

Machines were on average 30 to 40% busy, and those with controllers and gateways 60% during the admission burst. The history has
about 6.2 GiB, and checking it takes 3 minutes on 8 cores.

## Slow machines

Four runs of commit c949485 had the same machines and faults, but the contended machine ran access nodes and lost 25 to 35% of
its CPU time. None had a violation, and availability was at least 99.9985%. The p99.9 restore of minimums after kills and pauses
**missed** its target, with 321 to 616 ms. A bursty load on a second such machine raised the slowest best-effort restore to 1,161 ms.

Pausing all access nodes of one machine for 0.4 s, and those of another for 1 s, caused no violation and gave 99.94%
availability over 40 s.

## A growing network

From here on, figures are from an idle virtual machine with 32 AMD EPYC cores, unless stated otherwise.

```sh
benchmarks/measure_locality.py 0 10 40
```

An Arctic town keeps its 6,000 users, 600 satellites and 40 gateways. Each unit of size adds 1,200 satellites that the
town never sees, 30 cells, 4 gateways and a region of absent users. Size 10 has as many satellites as `zanthe-10x`.
Each cell gives sizes 0, 10 and 40, as medians of three runs at commit 4ab5434.

| The town's node | CPU ms per second | Anonymous memory, MiB | CPU ms before the first request |
|---|---|---|---|
| Leader | 18.9, 22.9, 19.7 | 6.0, 17.6, 44.5 | 86, 232, 456 |
| Follower | 4.6, 4.8, 4.8 | 1.4, 4.1, 10.4 | 31, 41, 59 |
| Gateway | 1.0, 1.6, 1.8 | 0.9, 3.1, 9.0 | 19, 32, 64 |
| Terminal host | 13.1, 12.9, 12.5 | 6.8, 10.2, 19.5 | 30, 36, 57 |

The gateways' own load is not fixed: they also serve the added controllers and the satellites over the added regions.

## What still grows

| Node | Cost | Size |
|---|---|---|
| Controller, gateway, terminal host | Every orbit, site, endpoint and key, read at the start | About 190 bytes per satellite |
| Leader | The position of every satellite at the forecast's 33 instants, and an empty planner entry | About 650 bytes more. 33 propagations per satellite when it takes over, then one per 203 s |
| Terminal host | The last position of every satellite | About 90 bytes more |
| Leader, terminal host | A distance test per satellite, every 6.4 s, for each 1,600 km sector with users | A distant orbit is propagated only when it can have come near, or after an update |
| Controller | The page directory of each table of users | 8 bytes per 256 users of the network |
| Leader, access node | The distance to every gateway, for each session. An access node sorts them every 5 s | About 45 µs per session with 2,000 gateways |
| Terminal host | A moving vehicle's distance to every cell | Repeated when it can have reached the nearest |

An access node holds only its own orbit and those of at most about 1,500 transit satellites, and the endpoints of
gateways and terminal hosts.

## 42,000 satellites and 100 million users

```sh
cmake --build build/release --target skylease prepare_region
benchmarks/measure_region.py city --output out    # or rural
```

The nodes that serve 200,000 users run as processes, with the files of a network that also has 15,000 cells, 2,000 gateways
and 500 regions. The users are in one tile, or within 300 km. The other nodes do not run, so no checker does either.
Each column is one run without interference, at a load average of about 80 from other jobs. All users were admitted and all
minimums served at the end.

| Cores; MiB per process | `city` | `rural`, two regions |
|---|---|---|
| Controllers: follower, leader | 0.12; 28, 136 | 0.31; 38, 140 |
| Access nodes: idle, largest | 0.19; 1.9, 4.9 | 0.32; 1.9, 5.0 |
| Gateways | 0.09; 12 | 0.14; 12 |
| Terminal hosts | 0.15; 63 | 0.21; 65 |
| Missed epochs in 16 s | 0 | 0 |
| From a leader's kill until its successor has loaded the users | 0.8 s | 1.3 and 1.9 s; the second lost its term again |

By extrapolation, the whole network uses 280 to 490 cores on average and 400 GiB. Peaks need four times the mean, so it needs
up to 250 machines of 8 cores, a fifth of them for the simulated terminals. The next limits are:

1. **Failover.** A new leader fences each of the 600 or more satellites in view and propagates every orbit 33 times, which takes
   about 0.5 s of CPU time. Planning around interference between that many satellites takes so long that no leader lasts.
2. **Identifiers.** They have 16 bits, and this network has 57,000 access nodes.
3. **`check`**, which runs on one machine, for about five times as long as for `zanthe-10x`.

## Region sizes

Regions are balanced by subscribers, which predict a leader's work: in `zanthe`, nine leaders with 200,000 users on 500
to 2,100 tiles used 0.11 to 0.16 cores. Demand is not weighed, because controllers do not know it in advance.

A tile is never split. In `zanthe-10x`, the seven tiles with over 230,000 users share their regions with at most 1,700
others. One region has a tile of 214,000 and 122,000 others, and no other has over 219,000.

## A million users in one tile

```sh
skylease run benchmarks/scenarios/million-user-tile.toml --seed 11 --output out
```

The users arrive within 10 s under 12,000 satellites. Then the leader is killed, the busiest satellite is killed, and all
users ask again within 100 ms. The build is [one change after](locality.md#a-late-periodic-pass) commit 6e2f39e.

| Measure | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| Violations; refusals; missed epochs | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Minimum-rate availability, over 24 s | 99.9915% | 99.9904% | 99.9909% |
| Failover | 739 ms | 599 ms | 705 ms |
| Slowest restore of a minimum; of best effort | 172; 272 ms | 172; 272 ms | 163; 263 ms |
| Slowest answer; to a repeated request | 1,055; 684 ms | 1,046; 893 ms | 1,012; 1,012 ms |
| Planning time per epoch, p99 | 43 ms | 54 ms | 62 ms |
| Link changes per user-minute; orbits force 0.25 | 0.70 | 0.68 | 0.73 |
| Cores of the five replicas; of all nodes | 0.39; 2.9 | 0.38; 2.9 | 0.42; 3.1 |
| Load generator lag, p99.9 | 4 ms | 4 ms | 15 ms |

Failover limits the size of a tile, because one thread reads 2.3 million leases back. With controllers at half speed, it
takes 1 to 2 s.
