# Recovery from a CPU shortage

## Problem

After a few seconds without CPU time the cluster stayed overloaded. To reproduce it, all nodes with the load of
`zanthe.toml` were confined to 4 of 32 CPUs for 5 s. Sixteen seconds later, one host still served none of its
11,900 minimums. Counters and profiles showed these loops:

1. A late host postponed its acknowledgements with its timeouts. Access nodes then restarted the sessions, which
   lost every link and sent the full state. Reports of the lost links starved the host's input.
2. A late map made the host visit every grant of that node: 14% of its CPU time in an overloaded `double-grant.toml`.
3. Retries woke access nodes, at about 80 µs each, and the 1,500 access nodes took the CPU time of the leaders.
4. Throttled restores of idle users timed out and went to the leader instead.

Reading the code showed two more: a timeout repeated a stream's whole window, and a late receipt counted for nothing.

[design.md](../docs/design.md#cpu-shortage) has the resulting rules. Every row below is a single run.

## The confinement

On a machine that other jobs saturated. The changes within a row were not measured separately.

| Code | Lost links | Map sessions | Reports | Minimums |
|---|---|---|---|---|
| Before | 4.05 million | 19,300 | 10.9 million | 9% never returned; 10.0 s lost on average |
| Flow control of maps, input first, adaptive timeouts, expiry at gateways, a window of recoveries | 2,210 | 4,980 | 10.3 million | 5.4 s lost on average |
| Also no throttle of restores, and access nodes at nice 10 (not kept) | 406,000 | 5,000 | 7.3 million | 5.5 s |

With all changes, on an idle machine, `benchmarks/cpu_shortage.py` counted 4,063 unserved minimums 0.5 s after the
shortage, 625 after 1 s and none after 1.5 s.

## Priorities against fewer wake-ups

The first guess was that leaders needed priority. On an idle 32-core AMD EPYC virtual machine, 18 s of
`double-grant.toml` without faults ran on 20 CPUs:

| Niceness of access nodes | Polling after a wait of | Late maps | Answer p99, ms | Violations |
|---|---|---|---|---|
| 0 | never | 171,633 | 3,052 | 2,579 |
| 0 | 10 ms | 136,565 | 1,348 | 0 |
| 5 | 10 ms | 138,351 | 1,231 | 0 |
| 9 | 10 ms | 138,739 | 1,195 | 0 |
| 5 | 4 ms | 91,905 | 1,090 | 0 |
| 0 | 3 ms (chosen) | 58,847 | 1,080 | 0 |

The whole scenario then passed with seed 11 on 32 CPUs and seed 13 on 20, at a generator lag of 6.9 and 12.7 ms (p99.9).
Seed 12 ran only on the saturated machine. That run was valid and failed: 26 answers took over 5 s, at most 5.2 s.

## Generator lag in `controllers-down.toml`

The lag came in the 3 s after the controllers' restart. Two thirds of the late steps began 50 to 70 ms into an epoch,
and the host had used about 4 ms of CPU time: it waited behind the access nodes' maps. A shortened run had a p99.9 of
44 ms. Nice 5 or 9 for access nodes gave 29 ms, but the restarting controllers then starved them, and lost links rose
from 2,500 to over 20,000.

Five changes were made together: polling from 3 ms, hosts that yield during the maps, limited probes, windowed repeats of
served minimums, and paced reviews after a new term. The whole scenario then passed at 17.9 ms, close to the limit of 20.
Nice 5 for access nodes and controllers gave 13.7 ms, and 9 and 7 gave 16.5 ms. Niceness was not kept: the gain is small,
and beside other jobs each niced role waited longer for a CPU.

## A 0.4 s pause of all satellites

About 1.7 million idle users are then owed a unit within 2 s.

| Recoveries that may await a grant, per host | Machine | `slow_restore` |
|---|---|---|
| 4,800 (the run also had a pause of all gateways) | saturated | 1.4 and 1.6 million |
| 14,400 (chosen) | idle | 5,246; 2,561 with all changes |

The promise is still broken there; the first examples were 0.1 to 0.2 s late. Access nodes cannot hand out these units
unasked, because only the terminal knows which beam covers it.

## All reactions

| Who | Sign | Reaction |
|---|---|---|
| Terminal host | Late input, timers or maps | [Keeps its links and paces recoveries](lateness.md#lateness-and-congestion) |
| Terminal host | A node without punctual maps answers no claims | Sends it one request per epoch |
| Access node | Every gateway reply is late | Sends no redundant probes |
| Access node | A host has not acknowledged 15 maps | Withholds maps, then sends one with the current state |
| Access node | It waited for a CPU | Polls its socket instead of waking for each datagram |
| Access node | Its maps are repeatedly late | Sends them up to 150 ms earlier. This *advance* delays plans and claims by as much |
| Access node | Input is over 100 ms old | Answers no repeated fence, claim or query, and acknowledges plans once per epoch |
| Leader | An access node acknowledges late | Sends it changes once per epoch, or on one path only |
| Gateway | Input is over 400 ms old | Drops it |
| Any stream | Missing or late acknowledgements | Repeats only three segments, and extends its timeout |

## Too few cores from the start

`zanthe-faults` needs about 10 cores. These are single runs of 49affbe2 with seed 40801, confined to fewer for the whole run, on a machine whose other cores were busy. Both are invalid by their generator lag, of 8 and 17 s.

| Cores | Admitted | Minimums served | Violations |
|---|---|---|---|
| 8 | 1.37 million; 256,000 refused | 98% or more until 73 s, then down to 62% | 2.75 million. 1.23 million are `lost_admission`, which counts 5 s without a link or notice |
| 4 | 9,056 | None was admitted | 700,000, nearly all `unanswered_request` |

Neither granted a unit twice. The goal that minimums suffer last is **missed**: regions keep admitting users that the nodes then cannot serve. The recovery after the CPUs return was not measured.
