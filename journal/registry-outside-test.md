# Testing the registry from outside

A model that wrote none of the registry tested the program of 21780bf5 through its HTTP API, from the documents alone.
It found no lost write and no wrong read. It found three faults, and writes often need slightly over 2 s after the leader's loss.

## Method

- **Cluster.** Five launchers on loopback addresses, each with all roles and its own zone, so five registry replicas.
  48 satellites, two regions, `delay_ms = [20, 80]`. All processes and the load shared two cores of a busy machine.
- **Load.** 27 closed-loop clients on all five APIs, about 90 calls per second. Of 70 initial customers, 30 get reads and
  writes, and three of those get 70% of them. Each write has a unique fleet and demand; some also move between regions.
  Five clients create and delete terminals, and compete for three names. Two change terms and release. Half of the writes have
  an `Idempotency-Key`, and are repeated on a random machine after an unknown outcome, and sometimes after a confirmation.
- **Record.** Start, end, machine, request and response of every call, from one clock.
- **Checker.** Fleet, demand and latitude are registers with unique values, so the zone test of Gibbons and Korach decides
  linearizability exactly. Write responses and listed rows count as reads, unless stale. Creations, deletions and names are
  checked by their intervals. Four violations planted in a record (an old read, a visible write "without effect", a
  missing terminal, a name held twice) were all reported.
- **Partitions.** `fault cut host:NAME` leaves the machine's terminal hosts connected to the other machines, so it does not
  test a read lease: no read was stale under it. One run therefore dropped packets by routing rules in a network namespace.

| Run | Faults | Calls |
|---|---|---|
| 1, 2 | 17 kills, pauses and cuts of a machine, 12 of them the leader's. In five, the directory was replaced by an empty one or by `restore --replace-host` | 7,028 and 8,110 |
| 3 | Six partitions of 9 s: one machine both ways or inbound only, and two machines with the leader | 4,667 |
| 4 | Twice a kill of all machines, and twice two machines killed and emptied together | 4,492 |
| 5 | All registry replicas down for 62 s, with a region leader's kill and two machine restarts; 12 clients | 2,557 |

## Promises and results

| Promise | Result |
|---|---|
| A confirmed change survives crashes and lost machines, and every later read shows it | Kept |
| Reads that are not stale are linearizable; listings cover all machines | Kept |
| Names are unique, a 409 has a holder, identifiers are not reused | Kept |
| One key takes effect once, on any machine | Kept |
| A 503 with `may_take_effect` false had no effect | Kept, in 94 cases |
| A deleted terminal gets 404; a confirmed one never does | Kept |
| A dead machine's customers can be read and deleted | Kept: every read had 200, and 20 deletions took 0.6 to 0.9 s with the following read |
| After healing, customers have their last terms and are served; the ledgers' counts equal the listing's | Kept |
| Without the registry, changes get 503 after 5 s and reads are stale | Kept |
| Without the registry, minimums stay served | Kept: `check` gave 100% in all five windows, which omit a machine's own terminals while it is down. A restarted machine's replica ran for about 2 s, without a quorum |
| Every request gets an answer (promise 5) | **Broken** in run 5; see below |
| Writes resume within 2 s | **Missed** in 4 of 15 losses of the leader's machine alone |

## Time until writes resume

No write through a machine of the majority failed. Without faults, the median write took 0.47 s. The gap is the
longest time between two confirmations on one such machine.

| Fault of the leader's machine | Gap (s) | Slowest write (s) |
|---|---|---|
| Kill | 1.91, 2.17, 2.23, 1.80 | 2.01, 2.16, 2.45, 1.88 |
| Kill, directory replaced later | 1.88, 2.16, 1.86 | 2.13, 2.29, 2.13 |
| SIGSTOP | 1.57, 1.84, 1.77 | 1.79, 2.08, 1.97 |
| `fault cut` | 1.26, 1.12 | 1.51, 1.30 |
| Partition; the last one inbound only | 1.76, 1.79, 2.01 | 1.98, 2.09, 2.34 |
| Seven faults of another machine | 0.60 to 1.34 | 0.59 to 1.46 |

The slowest read took 3.8 s after one machine's loss, and 4.3 s after that of two.

## Findings

1. **A registry outage leaves requests in flight unanswered.** The region admits the customer, and the terminal gets the answer
   and its links. The registry has not committed that, so the API shows `refused` with `commit_timeout` for the whole outage.
   The terminal repeats its request without a recorded answer, and `check` fails with `unanswered_request`.
   To reproduce it on one machine, create 20 customers with minimums, 50 ms apart, then run `fault kill 'registry:*' duration_s=12`.
   14 had links and were shown as refused. All were admitted after the outage. Without the kill, `check` passes.
2. **Distant moves stall `/v1/events` and listings.** Open the stream, admit 5,000 minimums around the equator, and move each to a
   random longitude. In two runs of two, the stream sent neither events nor heartbeats for 10 s, and the Python client raised `TimeoutError`.
   In a third with a longer timeout, the longest gap was 6.2 s and a page of 1,000 took 8.2 s, while `/healthz` and single reads took under 30 ms.
   Without a stream or the filter `admission=admitted`, a page took 0.12 s. The program of 701d347 kept its stream in one run. The cause is not confirmed;
   one guess is the protection that reads now compute.
3. **`check` reports a machine's pause in windows that do not contain it.** In run 2, a SIGSTOP from 76.9 to 83.0 s made six of nine windows
   invalid, with messages such as `terminal_host:4 was paused with its machine from 76.9 to 65.0 s`.

## What `check` said

In runs 1, 2 and 4 it found no broken promise, and exited with 3 because killed, replaced and paused machines leave windows incomplete or invalid.
The lowest availability of a window was 99.75%.
In run 3 it failed promises 2, 4 and 5, but it knows nothing of a partition that no launcher injected, which also cuts the radio.
The printed examples of promises 2 and 4 are users of the isolated machine. One `leaked_lease`, of three epochs, is on a satellite of an isolated machine as its partition ended;
it was not investigated. It found no double grant, stale term or version regression.

## Not tested

Batches, streams and the Python client's failover under faults; renames; loss of unsynced writes; old directories of several machines;
`recover --registry`; the upgrade; backpressure; more than a few hundred customers under faults.
