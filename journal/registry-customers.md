# Customers in a replicated registry

## Problem

A customer's settings had five writable homes: two logs of its terminal host, a ledger, a copy region and a fallback region. They were
merged by clock, in a recovery procedure of which the launcher's part ran outside the simulator. Known results: a lost machine's customers could be neither read nor
deleted, an older disk showed deleted terminals and repeated releases, names were unique only per machine, and a change could be confirmed without any commit.

## Decision

One Raft group owns the rows (docs/registry.md). `ledger_writer`, `ledger_reconciler`, `terminal_recovery`, `position_verifier`, `tombstone_table`, the launcher's
ledger relay and the API's name locks are gone. Only the field-wise merge survives, in the import.

### Who sends a request to the region

| Option | Result |
|---|---|
| The terminal, by radio, with the registry's number | Smallest change, but a release would still need a running host with coverage, which is how dead machines kept their capacity |
| The registry, from the row alone | Wrong answers: the forecast charges a minimum at the user's shadowing and rain, which only the terminal measures |
| **The registry, with the terminal's measurement** | Chosen. It costs a request one round trip between host and registry. Releases and reductions need no measurement |

The region handles such a request with the code for radio requests, and one observer copies its answer. All rules about when an acknowledgement may leave therefore hold unchanged.
The terminal also takes the answer by radio. Ignoring that was considered, for a simpler invariant, and rejected: if the registry fails between the region's commit and its own, the terminal would
get units and tokens for terms that it does not know.

Requests for one customer are serial. Superseding each by the next starves a client that changes its terms faster than a commit, which was a known bug of the terminals' own numbering.

### Reads

A read index costs a confirmation round, 40 to 160 ms between zones, and the row lacks links and suspensions anyway. Reading from the host without a lease is fast, but not linearizable.
With read leases, a read takes two short hops, and a change pays one round trip to the hosts whose rows changed.

The wait is for all hosts, not only the changed row's. Otherwise a name that moved from one host to another could be found at its old owner after the move was confirmed.

### The API agent

The launcher could have called the registry itself, but then failover, retries and the choice of a read's source would run outside the simulator, which is where most earlier bugs were.
The agent is a stateless node instead, and the search drives it.

### Placement

Member i mirrors replica i of region 0. Stored networks then need no new data, and the registry follows every `move` and `retire-host` of that region.

## What the search found

All of these were in the first version, and each is now a rule in the code.

| Failure | Seeds | Cause and fix |
|---|---|---|
| A request stayed undecided after the registry's failover | 3 of 60 with single faults | The terminal had the answer by radio, so it never measured again. A new leader now sends inquiries for the requests that it inherits |
| After the registry went back, a row said admitted and no ledger had it | 3 of 3 | The terminal had released under a later number. Hosts now report such numbers |
| A lookup returned two owners of a name | 1 of 500 | Two hosts answered 3 s apart, each correctly. The registry now decides such lookups |
| A repair stayed undecided for good | 7 of 410 | A request without a measurement had report version 0, for which the planner reserves nothing. My first guess, an outdated tile, was a second, smaller cause |
| An idle best-effort customer was missing from a restored ledger | 1 of 500 | It never reports. The audit now also sweeps the rows |

Found by reasoning, before the search: a claim of a name waits until its release is visible, or two hosts could show it at once.

## Not done

- The registry's replicas have no detour around a cut between two of them, as a region's have.
- `issued-users.json` of earlier versions is not imported. It mattered only for a terminal that neither its host's log nor any region has.
- If two ledgers serve one customer after a region's `recover`, and its higher minimum waits for a signal, the second entry stays until then.
- The search generates neither `apply` nor key rotations, because the launcher still performs those outside the simulator.

## What review and outside tests found

| Finding | Fix |
|---|---|
| If the registry stopped between a region's commit and its own, the API showed a served customer as refused with `commit_timeout`. Its terminal's measurements were recorded as requests, so `check` reported `unanswered_request` | An overdue row shows the acknowledgement that its terminal has. A measurement for a decided request awaits no answer |
| The search accepted any of four states after a request, so it could not see a lost admission | `find_lost_admission`. It is not applied after a region's rollback, where 1 of 100 seeds showed an admitted customer as `requesting` again |
| The search checked no generated user, and never failed all nodes or access nodes | It does both. After a rollback it skips generated users, which nothing audits |
| The mutation that skips the wait for a release survived: the audit repaired the double admission before the test looked | The test now looks while the old region is down |
| A test of repeats during a lock's wait counted radio requests of a customer, which sends none | It uses a generated user |
