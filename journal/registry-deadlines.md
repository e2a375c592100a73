# Deadlines, idempotency keys and the registry's clock

## Problem

Independent model testers showed four ways in which the registry undid or repeated a change: a [late duplicate](bugs/refused-booking-is-made-later.md), a [paused agent](bugs/resumed-agent-repeats-old-change.md),
a [key that was forgotten under load](bugs/idempotency-key-forgotten-under-load.md), and a [wrong wall clock](bugs/registry-clock-erases-bookings.md). Two rules were missing:

- A change takes effect at most once, never after a final error, and no leader appends it after a deadline that starts at its HTTP request.
- Things expire by confirmed cluster time or by monotonic age, never by one wall clock.

## Options

| Question | Option | Result |
|---|---|---|
| How a deadline reaches the leader | In cluster time | Not built: neither the agent nor the registry has a confirmed clock while regions are down |
| | As a remaining duration | Not built: it restarts after each delay of the datagram, which is the fault |
| | **In the leader's own clock** | Each reply states the callee's clock, which gives a lower bound of the offset. A deadline is then early by one hop, and never late. `at_most_once` ties it to the incarnation |
| One deadline per call or per change | Per call | Not built: under throttling, most calls have a change that is about to expire, and would fail with it |
| Final errors that the leader finds before it proposes | Only `at_most_once` | Stops duplicates, but not a first attempt that is overtaken by a second, or that another machine has |
| | **Commit them under the key** | They use operations without effect that earlier programs already apply, so no format version rises |
| The age of a key | A second, monotonic clock in the log | Not built: during a rolling upgrade, old and new replicas would forget different keys, and their rows could differ |
| | **Confirmed cluster time** | A key of an unconfirmed leader takes the time of the next confirmed entry. Nothing expires before that |
| Keys that the agent draws | A shorter retention | Not built: the Python client sends a key with every change, so that load must fit anyway |
| A full cache | **Status 429** at 12,500,000 keys | No key is dropped early |

The cache has 251 hash tables, and its snapshot is encoded 16,384 keys at a time. One table, or one step, would stall a leader beyond the election timeout.

## Every change that the API sends

| Routes | Deadline | Final errors | Tests |
|---|---|---|---|
| `POST /v1/terminals`; `PATCH` and `DELETE` of a terminal; its `position`, `itinerary`, `demand` and `admission`; the three batch routes | 5 s | 404 and a taken name were committed before. Now also: no identifier, no enrolled host, an itinerary on an outside host | `LateChangeTest`, `test_change_deadlines.py`. All share one sender, and the tests use a creation, a release and an itinerary |
| `POST` and `PUT` of `/v1/outside-hosts` | 5 s | The same sender. No unused host | Only through that sender |
| `POST`, `PUT` and `DELETE` of `/v1/bookings` | 10 s | A refusal was committed before. Now also: the limit of 8, and a missing terminal. An unknown booking and an outside host's terminal never change, so they are not committed | The same |
| `POST /v1/faults` | None | The launcher applies it at once, without the registry. It takes no key | |
| `POST` of quotes and fleet tokens | | They change nothing | |

A change of the specification has its own deadline, in cluster time.

## Every use of a clock that deletes or expires something

| Use | Clock | Test |
|---|---|---|
| Idempotency keys | Confirmed | `KeysOfAnUnconfirmedClockLast`, `OutcomeCacheTest` |
| Ended bookings, and their limit of 8 | Confirmed. A change of a booking waits for that | `LeaderWithAFastClockExpiresNoBookingAndNoKey` |
| The entry epoch of a move | Cluster time. A new leader waits up to 1 s for a confirmation | `LeaderWithAFastClockDatesAMoveByClusterTime` |
| The deadline of a proposed specification, and the epochs of its steps | Cluster time, or the leader's own until that is confirmed | None with a wrong clock |
| Bookings and charges in the forecast | The regions' epochs, as before | The registry's search |
| Deadlines of changes | Monotonic | `LeaderAppendsNoChangeAfterItsDeadline`, with a clock that is 1 h behind |
| Read leases, calls, silence of instances, retries, token buckets | Monotonic age, as before | The registry's search |
| Released names | Revisions | |
| Admission tokens, leases and grants | The confirmed clocks of controllers and access nodes, as before | `fault_search --class clocks` |

The retention of histories and service records, and the expiry of fleet tokens, belong to the launcher and are not covered here.

## Cost

`measure_registry.py keys --rate 22000 --duration-s 300`, on five shared cores with five launchers, one run: all 6,600,000 changes were confirmed, at 19,400 per second, without an election.
That is as many keys as 10,000 writes per second keep. A replica's memory peaked at 459 MiB, against 97 MiB with 660,000 keys. No key expired in that run.

A refused change takes a commit. A reply has 9 more bytes. While no region has had a leader since a registry replica started, that replica cannot cancel a booking as leader, and moves wait 1 s after its election.

## Left

- While all regions are down and the leader's clock is wrong, a move gets a wrong entry epoch.
- A request that is delayed before it reaches the machine, as by a proxy or a frozen virtual machine, gets its deadline from its arrival.
- A replica of an earlier release ignores deadlines, and forgets keys as it did.

## Pipelined requests

A pipelined request is dated by [the response to its predecessor](bugs/pipelined-changes-get-503.md).
