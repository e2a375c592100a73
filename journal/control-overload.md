# The control plane under overload

## Problem

With controllers, gateways and the registry on one CPU (`benchmarks/overload`, `south-america-regions.toml`), fcdbfdfd admitted 28,000 of 500,000 users. Its ten regions had 286 leaderships, 114 of them
handovers for an "unreachable" access node. Hosts sent 184,000 datagrams, access nodes 1.38 million, and gateways discarded half of what they got. Every timeout took a late peer for a failed one, and every reaction added load.

## Design

| Where | Rule |
|---|---|
| `OverloadMonitor` | Three separate delays of 100 ms or more in 5 s are an overload. The extension is four times the third longest, less 300 ms, and at most 600 ms. It ends after 2 s without a delay |
| Raft, for regions and the registry | A member measures its own stalls and the silences of all members, and a leader announces its extension. It lengthens the election timeout, the check of the quorum, the ranks' spacing and the repeats of votes |
| | A leader that has just stalled does not step down for 200 ms. The acknowledgements are in its queue |
| Gateways and leaders | They announce their extension in time responses and session segments. Access nodes pass the gateway's on to the leader |
| Access nodes | With an announcement, they keep their gateway for four more epochs, send no redundant probes, send Hellos later, and copy overdue requests to one follower instead of four |
| Leaders | With an extension, they hand over for no unreached node, wait longer for sessions, probe less and commit less often |
| Output | Messages between replicas have their own queue and thread, and bypass the bundle forwarders |
| Input | A gateway forwards sessions and probes, then downlinks, then uplinks. It discards the last two after 0.3 s, a controller discards uplinks after 1 s, and a forwarder both after 0.1 s |

The late node measures, not its peer: a peer cannot tell a late node from a lossy relay, on which a slower failover breaks the limit for adoptions. The highest bit but one of a datagram's sequence number tells a forwarder
what it may discard, because the payload is encrypted. Older programs ignore it and the new fields.

## Options

| Option | Result |
|---|---|
| Double the timeouts after repeated terms (prototype) | Not kept: it slows the second of two real failovers, and acts only after elections |
| Accept the leader's extension only after a change of leader, so that a starved leader is replaced once | 27 leaderships instead of 20, one run each. The load follows the leader, and `LeaderBalancer` already leaves a loaded machine |
| Only heartbeats bypass the forwarders | Not built: Raft infers a loss when a later datagram overtakes an entry by 70 ms, so it would repeat every entry |
| Extensions of up to 2 s for Raft and 1 s for sessions, which lasted up to 8 s | **Undone**, see [the bug](bugs/pauses-delay-a-failover.md). The measurements below had these limits |
| Count every silence of the group | A group without a quorum then extended its timeouts, which `RecoveryTest` caught. Only a silence after a leader's message counts |
| Expired uplinks go first at a controller, so that its input delay stays bounded | **Undone.** In a simulation, discarding a flood kept a slow successor from reading any claim for 2.4 s: 11,053 `unadopted_claim` instead of 0 |
| An access node repeats a large report of claims only after its acknowledgement | **Undone.** No gain, and `several` 5047 failed 9 of 9 reseeds |
| A late leader acknowledges a burst of segments once per tick, without its gaps | Kept. A trace had one acknowledgement per segment, and half of the segments twice. A gain in `unadopted_claim` is **not established** |

## Measurements

Real processes on a shared virtual machine, whose speed varied by more than any later change: one program admitted 386,000 users in one run, and all in 18 s in the next. All runs are invalid by generator lag.
They precede the flow control of requests, and the rules were measured only together.

| `south-america-regions.toml`, seed 1 | Leaderships | Admitted | `commit_timeout` | Gateway switches | `unanswered_request` |
|---|---|---|---|---|---|
| fcdbfdfd | 286 | 28,162 | 2,450,340 | 10,765 | 239,461 |
| Extensions, order and expiry | 20 | 490,971 | 734,226 | 246 | 105,555 |
| Also fewer probes and commits, two runs | 15; 13 | 385,933; 500,000 | 702,369; not read | 307; not read | 182,029; 80 |

With the final limits and the flow control of requests, two runs had 24 and 27 leaderships and 100% availability, but admitted only 85,888 and 25,970 users. They had 276 and 32 `unadopted_claim`, and the second,
beside other processes, 1,192 `unanswered_request` and 56 `displaced_minimum`. The controllers' CPU stayed saturated at that size, so the fixed cost of 95 processes keeps the throttle closed.

The remaining elections come mostly in the first seconds, before a third delay. In virtual time, the failover of a healthy group is unchanged: ready after 523 ms in the median and 616 ms at most, over 500 kills.
Thirteen kills of real leaders took at most 557 ms. One kill on saturated CPUs took 1,053 ms; that was not traced.

With 20 million users on 400 cores and controllers beside gateways, which had collapsed twice, 760cc862 had 146 leaderships of 100 regions in one run with a lost machine. No leader handed over for an unreached node.
`LeaderBalancer` made 27 handovers, several of them for regions of a few hundred users, which relieve no machine. That run also had the flow control of requests, so it does not isolate these rules.

## CPU time

In `zanthe-faults`, a leader woke 430 times per second and a follower 100 times. Each row is one pair of simultaneous runs on the same cores.

| Change | Scenario | Controllers' cores | Loop iterations |
|---|---|---|---|
| A busy leader wakes only for its ticks, and visits only active sessions; the review schedule skips blocks | `south-america.toml` | 0.75 to 0.67 | Of a leader: 27,000 to 9,000 |
| Idle heartbeats, their acknowledgements and probe replies are [deferrable](node-cost.md#deferrable-messages). This run also committed a steady stream only once per epoch | 2,000 users in ten regions | 0.81 to 0.66; gateways 0.23 to 0.21 | Of all: 220,000 to 134,000 |
| The deferral alone, while all regions commit all the time | 50,000 users in ten regions | 1.02 to 1.03 | 205,000 to 167,000 |

The commits once per epoch were **left out**: a token bucket of 8 flushes and one per 100 ms in `ProposalQueue`. On the saturated CPU they admitted 27,288 users against 25,970 in a simultaneous run,
and their timing exposed the [open race](overload.md#races-that-the-new-timing-exposed) of `no-fault` 4100290 again.

**The limits of 0.7 cores for controllers and 0.6 for gateways are missed.** What stands in the way:

- A gateway costs about 85 µs per wake-up and 12 µs per datagram, by a fit over the 40 of one run, and each is half of its time. Batches of 10 ms would save a quarter. They were not built, because two probes of
  `InterruptionMonitor` could then be 50 ms apart after one lost round, which it takes for a cut.
- A leader's profile is flat: no function has 5%. It plans 240,000 users per second in all, and sends 14,000 plans, each with an acknowledgement.

## Open

One thread still reads a hot region's leases. `known_failures/slow_successor_in_a_hot_region.toml` shows it with 150,000 users and 3.5% of a core; with 5%, one of three seeds fails.
In the trace of twice that size, connecting the nodes takes about 1.5 s, because the leader's ticks and the lease reports share that thread.

Moving customers during automatic splits still causes `slow_restore`: 277 in one run with 25,000 customers and 19 regions on 6 cores, which was invalid by a lag of 123 ms. It had no election. In the one traced case,
the terminal host noticed the move 1.8 s late. The registry probably returns to 2,000 moves per second too soon after a host's overload; a slower return was not tested.
