# CPU time and memory of all nodes

## Problem

At 28c99c20, `zanthe-faults` took 12 cores and 7.2 GiB, against targets of 6 and 4. [where-the-time-goes.md](where-the-time-goes.md) has that profile.
It is flat, and its leading entries are whatever first touches a page after a wake-up: the return from `ppoll` takes 2.5 µs, the first reading of the clock 2.5 µs,
and `malloc` 13 µs per node and epoch. One miss of the TLB and the caches costs up to 1 µs in this virtual machine. Time therefore follows the pages that a wake-up touches, not instructions.

## Limits

Rates are from the counters of that run. A wake-up costs about 20 µs and a cold datagram about 6 µs at each end, from the profile; the warm figure is 4.2 µs for both.
A dependent miss costs 0.2 µs. The misses per item are estimates.

| Role | Least work per second | Limit, cores | At 28c99c20 |
|---|---|---|---|
| Access nodes | 17,000 timers (maps and beacons), 7,000 wake-ups for reports; 180,000 datagram ends; 200,000 grants and 156,000 leases at 6 misses | 0.5 + 1.1 + 0.4 = 2.0 | 5.3 |
| Terminal hosts | 8,000 wake-ups; 114,000 datagram ends; 580,000 reviews and 200,000 grants at 5 misses | 0.2 + 0.7 + 0.8 = 1.7 | 3.8 |
| Gateways | 8,000 wake-ups; 108,000 datagram ends, half of them in bundles | 0.2 + 0.4 = 0.6 | 1.1 |
| Controllers | 5,000 wake-ups; 44,000 datagram ends; 234,000 planned users at 6 misses | 0.1 + 0.3 + 0.3 = 0.7 | 1.7 |
| All | | 5.0 | 12.0 |

## Changes

Each row is one pair of simultaneous runs of a geographic part: the towns from 100 to 30 degrees west, Iquitos and the Atlantic ships, 512,000 users and 621 access nodes, for 40 s on 4 cores each.
Compilers filled the other cores. Two runs of one program differ by up to 0.05 cores in a role, so smaller differences are noise.

| Change | Cores, before and after | Other | Kept |
|---|---|---|---|
| A static program for access nodes and gateways | Access nodes 1.14, 0.94; gateways 0.28, 0.26 | 2,173 to 1,632 MiB in all | Yes |
| Deferrable time responses, acknowledgements and plans | Access nodes 0.94, 0.91; gateways 0.28, 0.25 | Wake-ups fall by 33%. On 4 cores, nodes already poll in half of their iterations, which hides most of the gain | Yes |
| Deferrable receipts | Access nodes 0.54, 0.50 in the part below, together with its spread claims | Wake-ups fall by a further 13% | Yes |
| One prefetched cache entry for all signals and penalties of a tile and a satellite; timers of 2 bytes | Hosts 0.91, 0.86 | The misses moved to the prefetches, the frames and the first use of each penalty | Only the timers; see below |
| Overlapped lookups in access nodes, ranks in an array, a cached contention flag | Access nodes 0.93, 0.89 | Simulated histories are byte-identical | Yes |
| Replicas trim their heaps every 5 s | Not measured | One trim took two leaders from 95 and 87 to 55 and 49 MiB | Yes |
| epoll instead of `ppoll` | Access nodes 0.91, 0.90; gateways 0.27, 0.26 | The time moved to the senders' callbacks and to the first instructions after the wait | No |
| Huge pages for the program's code | Access nodes 0.91, against 0.91 in the run before | The hypervisor's pages are probably small | No |
| Huge pages for the heap too | Access nodes 0.91, 0.89 | 950 MiB more | No |

The first guess was that wake-ups were most of an access node's time. Their fixed cost is 18%. The rest is paid once per epoch however often the node wakes.

The simulator charges for each miss of the signal cache, so another cache shifts every history with charged work. The pinned seed `no-fault` 9400195 then had 2 to 9 `displaced_minimum` at 4.5 s,
each one epoch without a notice (`grant_withdrawn`). The cache gives the same signals, so that race is probably open. It was not traced, and the gain is near the noise, so the cache was left out.

### The static program

It was not position-independent at first, to need no relocated pages; [now it is](bugs/node-program-without-randomization.md). Embedding it in `skylease` would need no second file, but debuggers and profilers could not find it.
Controllers need TBB, which Debian has only as a shared library, and hosts are few and warm, so both keep `skylease`. mold took the parsers' objects for inline functions that they share, so GNU ld links it.

### Deferrable messages

A message whose handling sends nothing can wait for the next wake-up, if the node then handles it with its clock at the time of arrival. The simulator therefore needs no model of this.
Receipts are the exception: they reach their host up to one epoch later than in a simulation, within its timeout.

| Question | Choice | Rejected |
|---|---|---|
| Where the flag is | The highest bit of the sequence number, with a second counter. It is authenticated, and older programs ignore it | A new header version would stop a rolling upgrade. The forwarder of bundles would lose an IP class |
| How a node sleeps through it | A second socket on the same port, and a BPF program of 7 instructions | A second port for each node changes every layout and firewall |
| The time of arrival | The kernel's timestamp | The header's time is from the sender's clock, and would make clock samples wrong between machines |
| Reports | Stay urgent | Waiting for the maps would make more of them miss the leader's pass |

### Not done

| Idea | Reason |
|---|---|
| Omit empty maps | A map without changes renews grants of one epoch, and its absence is how a host detects a failure. A session has 400 to 800 links, so nearly all have units |
| Fewer time requests; gateways' batches of 10 ms | One request per epoch is the detection of a cut. Earlier trials delayed that, and cost 0.4% of the traffic |
| Keep expanded AES keys | All of AES-GCM is 3% of an access node. An expanded key would be as cold as the table that expands it |
| Faster history | Under 1% of a host |
| Review neighbouring idle users together | An estimated 0.2 cores, and every history would change |

## Full size

`zanthe-faults` on an idle virtual machine with 32 AMD EPYC cores, alternately, with seeds 30201 to 30203. All six runs are valid and have no violation. The second program is bb176eb9 with the kept changes,
so it also has the new copy rules, payloads and the uplink. Availability is from those rules.

| | 28c99c20 | With these changes | Limit |
|---|---|---|---|
| Access nodes, cores | 5.40; 5.35; 5.54 | 3.60; 3.52; 3.60 | 2.0 |
| Terminal hosts | 4.28; 4.14; 4.35 | 4.31; 4.15; 4.23 | 1.7 |
| Controllers | 1.80; 1.68; 1.72 | 1.78; 1.68; 1.72 | 0.7 |
| Gateways | 1.18; 1.15; 1.23 | 0.89; 0.87; 0.89 | 0.6 |
| All | 12.7; 12.3; 12.8 | 10.6; 10.2; 10.4 | 5.0 |
| Peak memory, MiB | 7,353; 7,355; 7,331 | 6,376; 6,330; 6,368 | |
| Loop iterations of an access node per epoch | 3.9 to 4.2 | 1.8 to 1.9 | |
| Lag p99.9, ms; late maps | 10, 6, 20; 180, 31, 10,034 | 6, 6, 6; 72, 0, 1 | |
| Longest restore of a minimum after a cut; after a kill or pause, ms | 250; 151, 152, 151 | 252; 150, 132, 227 | |
| Late users after failures | 2,699; 2,915; 2,895 | 2,903; 3,824; 3,944 | |
| Lost epochs per million | 23.2; 24.3; 24.3 | 9.2; 9.6; 9.1 | |

Late users after failures rose in all three runs. That was not attributed to a change.

## Fewer evaluations of the channel

At c8d99eb3 the radio took 36% of a terminal host. Its largest entry, 12%, was one instruction: the first load of an entry of the signal cache. Most queries only asked whether a
link still had a signal, which the previous review had already predicted for the next 12.8 to 25.6 s.

`LastingSignals` keeps that prediction for three access nodes of each fixed user, with whether any penalty applies until its end. It relies on the margin that reviews already use: CQI 4 is 6 dB above no signal,
a dip between beams costs at most 3 dB, and a penalty 2.6 dB. An entry ends where the fade can change, and none spans an orbit update.

The part here has 200,000 users in towns and villages from 100 to 40 degrees west, and runs for 40 s on 623 processes. Two programs ran at once on the same 4 cores of a busy machine. Most of these runs are invalid by generator lag, and none has a violation.
Cores vary by 10% between pairs, so each step is a share of one `perf` profile, from one run.

| Step | Its own gain | Kept |
|---|---|---|
| Lasting signals of standbys | The radio, relative to the rest of the host: 0.56 to 0.42. A simulation with 350,000 users has 45% fewer queries and 32% fewer misses | Yes |
| Also of links with units; extended from their end; no lookup of absent penalties; a smaller vehicle | 0.42 to 0.37. These were not measured separately | Yes |
| A signal cache of 512 entries instead of 4,096 | 0.37 to 0.34 | Yes |
| Of 64 entries | 0.32. A city's searches need more keys, by estimate | No |
| Sessions and node states in blocks; replay filters inline | Their readers: 6.2 to 4.9% of a host | Yes |
| A renewal looks up only the penalties of new intervals | 4.7 to 3.1% | Yes |
| The load generator prefetches no terminal for an early timer | 2.7 to 1.9% | Yes |
| Timer slots start with 32 entries | 1.9% before and after | No |
| The mesh of injected delays searches a disc first | 2.6 to 1.6% of an access node | Yes |
| Reserved vectors in access nodes | `malloc` and `free`: 6.8 to 6.4%, which is within the noise | Yes |
| glibc without its thread cache and fast bins; with 64 cached chunks and no fast bins | Hosts 0.37 to 0.41 cores; 0.36 in both | No |
| A fixed user's vehicle has no `Motion`; lost nodes on the heap | 160 to 88 bytes; a terminal 456 to 416. The lasting signals add 24 | Yes |

| Seeds 2 to 4 | c8d99eb3 | 54099d79 |
|---|---|---|
| Terminal hosts, cores | 0.427; 0.428; 0.388 | 0.371; 0.357; 0.333 |
| Access nodes | 0.574; 0.550; 0.500 | 0.566; 0.532; 0.476 |
| Peak memory, MiB | 845; 843; 837 | 819; 822; 824 |

Without charged work, the histories of `demo`, `rain` and a city under the faults of `correlated-failures` are byte-identical. With it, hosts are charged for fewer signals, so histories shift. All 255 tests of the fault search passed.

The first version kept its cached frames and signals when the network changed. A change can take effect after 18 s, so a cached position 25.6 s ahead made the signal of a retired satellite last. A change now clears both caches.

## What stands in the way

Both targets are missed, and so are the intermediate ones of 7.5 cores and 5 GiB.

- **Terminal hosts** are the largest role. A review touches a terminal, its links, antenna, vehicle and timers, each on another page, and prefetches
  stall on those pages too. One record for each user, with its links and position inline, would halve the pages. [host-cost.md](host-cost.md) has that and the later work.
- **Access nodes** send six maps and beacons per epoch, because hosts divide each population separately, and a satellite therefore serves several hosts of one area. Hosts that divide the Earth would need other user identifiers.
- **Memory** of `setting-storm` at c8d99eb3: hosts 2,400 MiB, controllers 2,320, access nodes 1,190 and the registry 210. `heaptrack` of a simulation gives these bytes per user:

  | Structure | Bytes | What would shrink it; none was built |
  |---|---|---|
  | Terminal; links | 416; 290 | A standby needs neither ranges nor the times of a grant |
  | Five ledgers | 360 | Rows of 32 bytes with interned contracts. About 30 callers keep a pointer to a whole entry |
  | Five Raft logs | 180 | Reading applied entries from the disk |
  | Planner; forecast loads | 220; 65 | |
  | Leases and links of access nodes | 190 | |

  Each satellite also has 188 KiB of orbits, only to compute injected delays. Circular orbits without names would need a quarter of that.

## Peaks

A part around Kisangani, with 255,000 users on 4 cores, reproduces the `slow_restore` of `correlated-failures`. The cause is not access node 60, which only names the dropped link.
The planner gives nearly all idle users of the city the same two or three satellites. After the pause they keep one link, to one beam of node 119, which has 94,000 links. Minimums fill that beam,
so it gave 50 to 270 turns per epoch. Each other user then claimed a share on the same beam, got nothing, and escalated to a first unit. Those held up to 7,700 units, and each query for room iterated their tree.

Now a user whose turn no map has named claims on a visible beam with a quarter of its units free, chosen by a hash. One pair of runs:

| | Claims accepted | `slow_restore` | `displaced_minimum` | Longest best-effort restore | Lag p99.9 |
|---|---|---|---|---|---|
| The static program, deferral and the signal cache, in an earlier run | 1,179,000 | 16,247 | 8 | 2.3 s | 39 ms |
| With overlapped lookups and ranks in an array | 1,056,000 | 3,190 | 9 | 2.0 s | 31 ms |
| With spread claims and deferrable receipts too | 862,000 | 0 | 0 | 1.8 s | 35 ms |

At full size, cut to 66 s, on 24 cores of an idle machine, alternately, with seeds 9301 to 9303. The second program had all of the above, the signal cache too, and the other changes up to 36b0b4ff. **All six runs are invalid and failed.**

| | 28c99c20 | With these changes |
|---|---|---|
| `slow_restore` | 60,819; 105,453; 28,678 | 11,927; 6,517; 1,417 |
| `unadopted_claim` | 1,374; 516; 4,809 | 473; 353; 560 |
| `displaced_minimum` | 11; 27; 2 | 16; 12; 0 |
| Longest best-effort restore, s | 3.5; 3.0; 2.6 | 2.2; 2.0; 1.9 |
| Lag p99.9, ms | 66; 78; 42 | 60; 47; 46 |
| Cores: access nodes; hosts | 5.2 to 5.5; 4.8 to 5.3 | 3.8 to 4.0; 4.7 to 4.9 |

The first listed `slow_restore` of each run now follows the pause of all satellites, and is 0.1 to 0.2 s late. All 40 hosts then recover at once, and get too little CPU time.
Not tried: standbys that the planner spreads over more satellites, and shorter scheduler slices for hosts.

Simulations of that part with charged work have no `slow_restore` in any of the three, but 2,090, 134 and 590 `displaced_minimum`. Those that were read are single late maps, mostly of node 119.
The simulator still charges the earlier 4.7 µs for each placed share.

With 20 million users on saturated machines, delays of several epochs looked like cuts, and the reactions added load. A node whose maps are advanced by 50 ms now tolerates four more silent epochs.
Only a unit test covers that; it was not measured under such a load.
