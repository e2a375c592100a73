# The roofline of each stage

## Measurement

`zanthe.toml` without faults ran on 1,439 processes, on a 32-core AMD EPYC virtual machine that other jobs also used.
`perf record -F 499` sampled 15 s after the arrivals, once. Each function's own time is assigned to a stage by its name, so
inlined code and shared helpers blur the rows. Rates are from the nodes' counters over about the same interval.

The limits on that machine are 4.2 µs to send and receive a loopback datagram, 207 ns per dependent cache miss, 5 ns per
independent one and 24 GB/s. The counts of cache lines and the arithmetic per item are estimates.

| Stage | Work per second | Limit per item | Limit, cores | Measured, cores |
|---|---|---|---|---|
| Reports | 116,000 | 6 cache lines over three hops | 0.003 | 0.12 |
| Coverage | 437,000 reviews by terminals, 226,000 plans | 2 signals of 40 ns per review; 3 lines per plan | 0.04 | 0.62 |
| Planning | 226,000 users | 12 lines | 0.014 | 0.13 |
| Encoding | 24.5 MB, written and parsed | 1 ns per byte each way | 0.05 | 0.48 |
| Authentication | 169,000 datagrams of 145 bytes, tagged and verified | 80 ns per [tag](process-runtime.md) | 0.03 | 0.20 |
| Sockets | 169,000 datagrams | 4.2 µs | 0.71 | 1.87 |
| Waking processes for them and for timers | 74,000 | None for a process that never sleeps | 0 | 2.57 |
| Placement and lease tables | 134,000 lease changes | 5 dependent misses | 0.14 | 0.54 |
| Grant maps | 149,000 grants, sent and applied | 1 dependent miss at each end | 0.06 | 0.21 |
| History | 4.3 MB after compression, the mean of the run | 5 ns per byte | 0.02 | 0.13 |
| Memory allocation | | | | 0.53 |
| Terminal logic and load generation | | | | 0.41 |
| Admission forecast | | | | 0.08 |
| Other | | | | 0.73 |
| Total | | | 1.1 | 8.6 |

**Sockets and their wake-ups are furthest off: 4.4 cores against 0.7.** Access nodes spend 1.4 cores on waking about four times
per epoch. A process that wakes has cold caches, which inflates the other rows too: of authentication's 0.20 cores, the tags
take 0.04, and most of the rest finds the peer and its replay filter. This is the cost of one process per satellite.
[edge-cpu.md](edge-cpu.md) has the changes that reduced the wake-ups.

## Work on that table

The machine was saturated by other jobs throughout, so the table was not measured again. The targets of 6 cores and 4 GiB are missed.

| Row | Change or trial | Result |
|---|---|---|
| Sockets | Datagrams for one node of the same machine share a packet | 7.5 million packets for 12.1 million datagrams in 24 s of `zanthe`. That run was overloaded, which fills packets. In the count below, 29% of the datagrams followed one to the same node |
| Authentication | A hash table of peers instead of a binary search over all endpoints | The search had 1.1% of the access nodes' samples and 1.5% of the gateways' |
| History | zlib's CRC-32, and varints written through a pointer | Not measured alone; the bytes are the same |
| Terminal logic | [Prefetching](host-peaks.md) | Within the noise |
| Memory allocation | jemalloc, mimalloc or tcmalloc, preloaded | 60 fault-search seeds, two runs: 0 to 6% faster. One simulation of 2 million users took 14% less CPU time with jemalloc. Not adopted: the heap reserve, trimming and huge pages rely on glibc. No caller has over 5% of the allocator's time |
| Wake-ups | Not tried: a second socket for messages that can wait for the next map | It trades latency for CPU time, and needs an idle machine to judge |

Memory is 2.0 GiB each for access nodes, controllers and terminal hosts. A heap profile of a simulation, with jemalloc's size classes:

| Owner | MiB |
|---|---|
| Terminals; their links; vehicles | 821; 775; 399, with unused capacity |
| Ledgers of 50 replicas; Raft logs; planners | 553; 383; 487, with unused capacity |
| Links, allocations and leases of access nodes | 417 |

Each access-node process also has 0.6 MiB outside its heap, 0.8 GiB in all: orbits, and the data of 18 shared libraries.
A terminal now frees the slot of a third link after a handover, which is 136 bytes. Reaching 4 GiB needs a smaller node program
or a fork server, and narrower times and epochs in links and terminals.

## `check`

A profile of one check of 2 million users gives the time that 32 idle cores would need: each interval's CPU time over its active
threads. It fell from 5.9 to 3.1 s, and the part with under 16 threads from 3.7 to 0.4 s, at 89 and 87 core-seconds. The reports are
byte-identical. The bounds now read the demand themselves and start first, the control plane's files are read in parallel, and few
shortfalls are still spread over all threads. A parallel price iteration was rejected, because it would change the bound's rounding.

## UDP segmentation offload

`socket_benchmark`, CPU microseconds to send and receive one datagram of 600 bytes, one run:

| Datagrams to one destination at once | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| `sendmmsg` | 5.8 | 5.3 | 5.3 | 5.1 | 4.8 |
| `UDP_SEGMENT` | 6.0 | 3.9 | 2.9 | 1.6 | 1.0 |

Offload needs datagrams of one size for one destination. A wrapper around `sendmmsg` counted 8.7 million datagrams in the run
above, arrivals included. 29% followed another to the same destination in their batch, and 4.7% also had its size. At 4.8 µs
saved for each, offload would gain 0.04 cores, or 0.24 if datagrams were padded to one size. It saves no wake-up, and was not adopted.

## SIMD

Medians of alternating runs on a busy machine, with their ranges:

| Variant | Benchmark | Default build | Variant |
|---|---|---|---|
| Run-time dispatch to AVX2 or AVX-512 (`target_clones`) for the forecast's 48-element profile update | Request to one tile, ns, 5 runs | 195 (175 to 272) | 172 (168 to 255) |
| Everything built with `-march=x86-64-v3 -fvect-cost-model=dynamic` | Scheduler, 5% changed, p50 in ms, 3 runs | 47 (42 to 54) | 54 (49 to 60) |
| The same | Scheduler, storm, p50 in ms | 11.2 (9.3 to 11.9) | 13.0 (12.7 to 14.1) |
| The same | Refreshing a tile's view, µs | 3.1 (2.7 to 3.8) | 2.6 (2.4 to 3.4) |

The planner gains nothing, because it branches and waits for memory. The two that gain take about 0.13 of the cluster's
8.6 cores, so neither variant was kept. Hand-written intrinsics were not tried.
