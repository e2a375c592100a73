# The latency of the registry's writes and reads

All figures are from `benchmarks/registry`: five launchers on one machine, and 20 to 80 ms drawn for each datagram, also between the nodes of one machine.

## Writes after the loss of the leader's machine

The outside test saw up to 2.23 s. The parts were an election (0.6 s), the wait for read leases that the old leader can have granted (1.1 s), and then 0.45 s that nobody had
counted: after the commit, the agent asked the customer's host for its links, and waited for that dead host's timeout.

| Change | Gain |
|---|---|
| The agent asks for the links when it sends the change | 0.45 s after a failure, and one round trip of every write. The links in a response can now precede the commit, by less than the request's duration |
| A lease needs a confirmation of the last 250 ms, not 400 | 0.15 s, by the constants. The two were measured only together |

| On 2 shared cores | Before, 3 faults | After, 6 faults |
|---|---|---|
| Until every other machine has confirmed a later write | 1.77 to 1.83 s | 1.48 to 1.56 s |
| The slowest write | 2.42 to 2.50 s | 1.81 to 1.92 s |

One run before the change ended because a listing on the resumed machine had an old value. The script then ignored `is_stale`, which is the likely cause; it was not confirmed.
A later attempt did not reproduce it: 40 listings that waited in a paused machine, across four takeovers and confirmed renames, were all current.
It now waits for a current listing, and nine faults passed.

## Throughput

Three alternating runs of 8 s on 32 idle cores. etcd 3.4 ran twice, through its JSON gateway, and its proxy delays TCP chunks in order.

| | Writes per second | p50, ms | p99, ms |
|---|---|---|---|
| ef176245, 5,500 connections | 8,410 to 8,520 | 594 to 608 | 726 to 755 |
| With both changes | 10,470 to 10,920 | 473 to 485 | 577 to 661 |
| The same, 10,000 connections | 18,580 to 18,890 | 491 to 492 | 635 to 671 |
| etcd, 5,500 connections | 19,350 to 20,060 | 298 to 305 | 380 to 393 |

The rate is bound by latency, not by CPU, and the p99 missed 500 ms. The 180 ms over etcd fit the wait for the hosts' acknowledgements: a row waits for its host's next poll, travels, and is
acknowledged by the poll after that. 
The leader now pushes rows while a host's poll is in flight, and the host's reply acknowledges them. Polls still carry the lease, so the lease protocol is unchanged. Several open polls were rejected:
an older complete page could renew a lease after an incomplete one. Single runs of 6 s on 6 cores of a loaded machine:

| | Writes per second | p50, ms | p99, ms |
|---|---|---|---|
| At most 64 rows per push, 5,000 connections | 9,720 | 463 | 675 |
| At most 500, 500 connections | 1,450 | 330 | 406 |
| At most 500, 4,500 connections | 10,890 | 380 | 486 |

The first limit disabled the pushes, because a closed loop commits in clumps. The limit is six hops of 50 ms.

## Reads

A read became slow because it travels as datagrams, from the agent to the host and back: two emulated hops, and the host's batching interval of 5 ms. A listing paid that for every 250 terminals.

| Change | Gain |
|---|---|
| The API first asks a host of its own machine directly, and uses the answer if that has a lease | No hop on one machine |
| A page sends up to 8 ranges at once | With the first, 1,530 to 1,630 listed terminals per second became 4,390 to 4,950 |

A name lookup asks every host, and takes 132 to 134 ms, as before. **10 ms is below one hop**, so it needs a leased copy of all names on each machine, which was not built. Even that would lack the links, which only the host knows. If all hosts are on the API's machine, the API asks them directly: 200 lookups among 2,000 customers on two hosts took 1.1 ms at the median, and 2.7 ms at most.
Cached routes were left: they are slower by the change of threads that [the HTTP server](http-server.md) describes, and answer 70,000 to 87,000 requests per second.

## A million customers

With ten clients, 20 customer hosts and the full network on 32 cores, earlier runs were interrupted after 150 s. On 8 cores, 250,000 customers showed why: after 170 s, 188,000 were created, 108,000 admitted,
and the registry was in term 48. Creations outran decisions. Every undecided customer then cost the leader a poll for visibility every 10 ms, and two decodings of its row every 500 ms, for its terminal's repeat and its own.
One event could apply 50,000 operations, which outlasts an election timeout.

| Change | Result |
|---|---|
| Large batches wait while 8,192 operations are uncommitted or input is 25 ms late; both intervals grow with the number of tasks; a repeated measurement decodes no row | Measured only together: 250,000 in 26 s on 8 cores, under 160 satellites. The leader takes 60 µs per customer, 40% of it in `malloc` |
| glibc caches 4,096 free blocks per size instead of 7 | 47 µs |
| The audit slows down during a burst | Not measured alone |
| All, on 32 idle cores and the full network | **1,000,000 in 50.4 s**, in one run |

The scenario had split its regions from 500 users on, because its `region_user_count` is low in order to make four regions. It now splits at the default 400,000.
The leader's thread is the limit: it decodes a row about ten times per customer. A snapshot of a million rows is still copied in one event; it was not timed.

## Ten minutes without the registry

One run on 2 shared cores, with 260 minimums, a region leader's kill and a machine's `down` and `up`. All three windows had an availability of 100% and no violation.
The 2.0 s for which the machine was stopped have no history, so `check` says INCOMPLETE. If its own terminals, about a fifth, are counted as dark for that time, the result is 99.93%.

## The resulting design

### Targets and results

These need `wrk` and `etcd-server`. Five launchers run on loopback addresses, and each datagram between zones, agents and terminal hosts takes 20 to 80 ms.
A tenth of the requests go to ten busy customers.

| Part | Measures | Target | Result |
|---|---|---|---|
| `writes` | Single changes of 10,000 customers, from `--connections` on all machines. etcd gets the same load, through its JSON gateway and a delaying proxy | 10,000 per second, p99 under 500 ms | 10,900 and 486 ms, from 4,500 connections on 6 cores |
| `reads` | One terminal, one name, a cached route and a listing | A name in 10 ms | 130 to 150 ms, **missed**: the answer has the links, which only the host knows. On one machine, 1.1 ms |
| `failover` | The time from a kill, pause or cut of a machine until every other one has confirmed a later write. It checks the last writes | 2 s | [1.5 s](registry-latency.md) |
| `outage` | Availability during 10 minutes without the registry, with a region leader's kill and a machine's restart | 99.99% | [100% outside that restart](registry-latency.md) |
| `admissions` | Ten clients create 1,000,000 customers on the full network, on 32 cores | 60 s | 50.4 s |
