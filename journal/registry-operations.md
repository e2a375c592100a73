# Running, moving and creating the registry

## Problem

The [registry](registry-customers.md) is a new Raft group and adds one API agent per machine. Stored networks know neither, running machines have
fixed ports, and an upgrade must create the group exactly once on machines that start in any order.

## Ports

Ports above `--base-port` grow with `apply`, and those below it with moves. Appending the new roles to either sequence would shift ports between an
upgraded machine and one that is not. They therefore start 256 below, where three sequences interleave: registry replicas, agents, and added
controllers beyond the 254th of an address. Only those last ones change their port.

## Creating the group

| Option | Outcome |
|---|---|
| A flag in `state.bin` that says that the replica never had a log | Not built. The replica creates its log, and the launcher would clear the flag later. A disk that is lost in between would count as empty |
| The upgrade writes an empty log for each local replica, then the new state version, and only then starts nodes | Chosen. An interruption repeats both steps. Afterwards a missing file is a lost log, as everywhere. A first start does the same |

The group then needs the vote of every member. Replicas of region 0 that moved before the upgrade need nothing new: an empty log looks like a restored
one that precedes the move, and the successor takes the slot. The test archive in which all three replicas have moved shows that.

`restore --replace-host` stores the new version at once. The registry can exist already, so that machine must not get an empty log.

The copy of the old state is an ordinary backup, so the earlier program's `restore` is the way back.

Measured once, with three machines on one host, 30,000 terminals and 1,500 minimums that 701d347 had stored: each machine was stopped and upgraded in turn
while the others ran, and every `up` returned as serving. The import was complete 2.0 s after the last `up` began, and the listing was equal. It was equal
again after 701d347 restored the three copies.

## Moves

Registry replica N follows `controller:0.N`, and one layout change removes both. The launchers propose it only once both groups have committed the
successor. The two leaders can be on different machines, so the registry's committed members travel in the layout gossip. Reading the local mirror of
region 0's leader would be simpler, but would stall the move while that one process is down.

The cost: a move in region 0 does not end while the registry has no quorum. Machines that lose most of region 0's logs have lost the registry's too, so
`recover --region 0` now needs `recover --registry` beside it. Three layout tests found that.

Not handled: a `recover` of region 0 that loses a move which the registry has kept, without a `recover` of the registry. Its membership then names
a replica that the layout lacks. That has been [impossible](bugs/recovered-region-loses-move.md) since the layout is in the registry.

## The API

A change holds no thread while it waits. Requests do not share a query to the agent: its answer waits for the slowest change, so one throttled move would
delay its neighbours by 5 s. The agent batches towards the registry.

The client repeats a batch whole, under its first key. Sending only the failed elements again needs a new key, which is safe only if no attempt had an
unknown outcome: a later 429 or 503 "without effect" says nothing about an earlier attempt.

A fleet's stream used to end when a terminal host was silent. With every machine's hosts in one stream, one dead machine would have ended all streams. It now
scans the registry for that host, sends rows whose revision changed, and reads the members that a full scan omits.

Measured on 3 shared cores, with 48 satellites, three zones and 20,000 named terminals without admissions. Three alternating runs each; the writes are from
`wrk` with 2,000 connections for 5 s. The new version also has the asynchronous HTTP server, whose share of the gain was not measured by itself.

| | 701d347 | With the registry |
|---|---|---|
| Single writes per second | 2,700 to 3,000, of which over a third failed | 10,800 to 11,600, none failed |
| Their p99 | 1.8 to 2.0 s | 217 to 258 ms |
| One write alone | 69 to 71 ms | 76 to 80 ms |
| Creations per second, in batches | 18,200 to 19,500 | 19,500 to 23,100 |
| One read or name lookup | 1 ms | 10 ms |
| Listed terminals per second | 33,000 to 43,000 | 16,000 to 17,000 |

Reads are slower because they now travel as datagrams: two hops of at least 2 ms, to a host that handles datagrams every 5 ms. A listing pays that once per
250 terminals. Neither was optimised.

On the same 3 cores, `benchmarks/scenarios/customers.toml` (1,569 processes) with 10,000 admissions all over the world gave 503 for the last 1,000 creations:
the agent found no leader for 5 s. A shortage of CPU is the likely cause, and was not confirmed.

The slow reads and listings were addressed later; see [registry-latency.md](registry-latency.md).

## The resulting design

### Importing terminal hosts

A registry that was not created at a cluster's first start *imports* each terminal host once. It merges the host's log with the versions that regions had replicated, field by field,
and takes the admission from the newest ledger entry. That needs the host and a leader in every region. Until then, the host serves from its log, and changes of its terminals get 503, as does every new name.
A host with an empty directory is imported from the regions alone. One with a damaged log waits until that is restored or removed.
If two machines gave out one name, both terminals keep it, and `status` lists it.
