# Answering every request in time

## Problem

At a14b530, five schedules repeated a request, and a receipt postponed the next repeat by 1.2 to 3.2 s. Three lost
answers missed the 5 s limit. Only a leader with a stalled commit could refuse, so nobody answered during an election on
slow disks. That refusal was final, so an admission could commit and never be acknowledged.

## Options

| Option | Result |
|---|---|
| A final `commit_timeout`, then a new sequence number | As at a14b530. It needs a table of refused users and `known_term`. Each retry needs another commit, so long syncs admit nobody |
| The access node refuses | Not built. It has no ledger, so it cannot answer admitted users |
| A `commit_timeout` that decides nothing, from any replica; one repeat interval | Chosen |

## Measurements

Slowest answer. Runs of real processes alternated on an idle machine with 32 cores. The new program includes concurrent
changes to the forecast.

| Scenario | a14b530 | New |
|---|---|---|
| `zone-flood`, simulated | 5.1 s, one seed | 2.1 to 2.4 s, ten seeds |
| `crowd-failover`, real, six runs | 2.7 to 4.6 s | 2.23 to 2.48 s |
| `reconnect-flood` with 4% relay loss, real, three seeds | 4.9 to 5.1 s | 1.9 to 2.0 s |
| `reconnect-flood`, real, three seeds | not run | 1.6 to 1.7 s |

In 400 small scenarios with syncs of 0.3 to 4 s on all replicas, a leader fault, 5% relay loss, 20% reordering by 500 ms and
2% radio loss, a14b530 had 44 runs with `unanswered_request`. The new program had none.

`crowd-failover` shows the cost: about 2.3 times the requests during the burst, 10% more CPU in terminal hosts, and a p99 of
1.9 to 2.2 s, where it was 1.6 to 2.0 s. Up to 80,000 answers per run are `commit_timeout`. The six runs admitted 2% fewer
users on average, and as many minimums; the cause is unknown.

## What failed

- **Repeats in a terminal's review.** At a load average of 60 on 32 cores, requests were sent twice in 6 s, because they waited
  behind other reviews and the pauses between slices. They now have their own queue. Its gain alone was not measured.
- **Ending leases when a release first arrives.** A deposed leader then revoked leases. A repeated release does so now.
- **A wrong diagnosis of seed 6,007,886.** Terminals of a tile shared one's choice of uplink node, but a shared ranking did not
  help. A flag for repeated reports had sent every request past the only working node. The ranking remains, because it
  replaces a size threshold.

## Checkers

A `commit_timeout` can precede the committed answer to the same sequence number, and its request counts as undecided for
`overcommit`. A voided acknowledgement is now a violation.

## The resulting design

### Overdue requests

With a path to any replica, an answer is owed within 5 s, but a backlog, an election or a slow disk can delay a commit for longer. A terminal therefore
marks a request as *overdue* after 1.75 s, and any replica answers it without a quorum or a disk. An admitted user gets its
acknowledgement from the ledger, and any other request or change gets `commit_timeout`, unless the leader has a committed answer that it may send.
So does a new user that finds no room for 1 s among the 250,000 requests that a leader can hold.

`commit_timeout` is a refusal with a retry delay of 0.5 to 2 s that decides nothing, and ends no admission. A replica that keeps sending 1,000 per second lengthens the delay, [up to 3.6 s](bugs/retry-delay-outlasts-the-leak-deadline.md). The terminal sends the same
sequence number to the same region until it has a committed answer or releases. It accepts that answer whenever it
arrives, so every committed admission is acknowledged and no reservation stays unused. After a restart that can have lost an
acknowledgement, the timeout is no refusal and adds no delay.

The API shows a change that has timed out with both `change_pending` and the `change_refusal` `commit_timeout`. A request that follows an
uncommitted release waits for that commit, and gets `commit_timeout` once the release is overdue.
