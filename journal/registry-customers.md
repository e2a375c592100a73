# Customers in a replicated registry

## Problem

A customer's settings had five writable homes: two logs of its terminal host, a ledger, a copy region and a fallback region. They were
merged by clock, in a recovery procedure of which the launcher's part ran outside the simulator. Known results: a lost machine's customers could be neither read nor
deleted, an older disk showed deleted terminals and repeated releases, names were unique only per machine, and a change could be confirmed without any commit.

## Decision

One Raft group owns the rows. `ledger_writer`, `ledger_reconciler`, `terminal_recovery`, `position_verifier`, `tombstone_table`, the launcher's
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

## The resulting design

### Generations

One generation is in flight at a time, and later terms wait for its decision. A release supersedes it at once, and needs neither the
terminal nor its host. A request after a release waits until that is committed. The registry repeats a refused request after the region's retry delay.
A request without a decision for 2.5 s shows `commit_timeout`, and stays in flight. If its terminal has the region's acknowledgement by then, it shows as admitted, and is [marked as stale](bugs/requesting-after-admitted.md).

Moves are committed in the registry too, but regions learn of them from the terminal's reports, and [transfer](ledger.md#transfers) the user by themselves.

### Sources of a read

Changes and reads of single terminals and names are linearizable, unless an answer is marked as stale. Each page of a listing is current, but pages can be of different instants.

| Source | Used | Lacks |
|---|---|---|
| A terminal host with a *read lease* | First; one on the API's own machine without the agent. A name lookup asks all hosts | |
| The registry's leader, after a quorum has confirmed it | If the host is silent, or has had no lease for 1.5 s | Links and suspensions, if the host is silent |
| The host's cache, marked as stale | If the registry does not answer either | Possibly, confirmed changes. It never says that a terminal does not exist |

A host gets a lease of 0.7 s with each poll that leaves it up to date. The leader confirms a change, or sends it to a region, only once every host has
acknowledged its changed rows or has lost its lease. Between two polls it pushes the rows. A host's failure therefore delays changes once, by up to 0.95 s. This assumes that monotonic clocks run at the same rate
over a second. [Deadlines and expiry](registry-deadlines.md) are the registry's other uses of a clock.

### Repairs

The leader continuously reads the ledgers, at 10 pages of 1,000 customers per second and region. These differences arise from a transfer, or from a `recover` or `restore`:

| Difference | Repair |
|---|---|
| The region of the customer's tile serves its generation, but the row names another | The row follows |
| A ledger serves a released, deleted or refused customer | The leader releases it there |
| A ledger has an older generation, or no ledger has the customer | The leader sends the request again. A full area can refuse it |
| Two regions serve it | The other one is released once the row's region has confirmed. While a higher minimum waits for a signal, so does this |
| A ledger or a terminal has used a later generation | The row takes a still later one, and its terms apply again |
| A terminal host has a row that the registry lacks | The registry [imports](lost-rows.md) it |
| A ledger serves a user of which no host has a row | It stays in the ledger, `status` lists it, and a deletion ends it. Its identifier is not issued again |

`recover` and `restore` raise the term to the microseconds since time 0, and revisions and generations follow it. New identifiers go only to terminal hosts that have just stated
the highest one that they know. A host whose cursor is from a discarded history reads all of its rows again.

### Limits of the registry

| Limit | Value |
|---|---|
| An idempotency key is remembered for | [10 minutes and 15 s](registry-deadlines.md). Beyond 12,500,000 keys, or about 20,000 changes per second, changes get 429 |
| Changes that a running instance of their host has not read, beyond which others get 429 | [Two pages](host-feed.md): 16,000 rows or 1.3 MB, and fewer rows for a slow instance |
| Uncommitted changes, beyond which others get 429 | 50,000. While the leader is behind, large batches and the changes after them wait for up to 3 s |
| Moves between tiles, per terminal host | 2,000 per second after a burst of 250. While the host is over 100 ms behind, 40 such moves, requests, releases and deletions. After an overload of 1 s or more, that lasts as long again, up to 5 s |
| A deleted customer | Its row stays, in the registry and on its host |

### Formats

The log has the [file format](consensus.md#damaged-logs) of a region's, with the entries and snapshots of [registry_log.proto](../src/registry/registry_log.proto), format version 1.
An entry with uplink terms, an uplink demand or an enrolment has [version 2](bugs/old-registry-ignores-uplink-terms.md). So has a snapshot once the cluster has had one of those, a [booking](../docs/bookings.md) or an itinerary.
A row is a `Customer` of [customer.proto](../src/customer/customer.proto). The [calls](../src/customer/registry_calls.proto) between the registry, agents, hosts and regions travel in
[fragments](../src/rpc/rpc.proto), which the caller asks for again until the callee has been silent for 450 ms. A late duplicate of a call with changes is rejected, not executed again.

### The search of the registry

`build/release/tests/registry/registry_test` sends overlapping API calls through the agents of three or five simulated machines, with splits and replica moves in 30% of the seeds.
`SKYLEASE_REGISTRY_FIRST_SEED` and `SKYLEASE_REGISTRY_SEED_COUNT` select the seeds. Each seed runs these tests:

| Faults | Required |
|---|---|
| One node at a time | No call fails, no change takes 2 s, and the five promises hold |
| Overlapping kills, pauses, cuts, held datagrams, slow, full, old and empty disks, of nodes and whole machines | The calls are linearizable against a sequential model, and no grants overlap or regress |
| One machine at a time, also with its disk erased | No promise is broken, and a [standby](../docs/machines.md#takeover) serves its minimums within 5 s |
| Drains of machines | No promise is broken, and no minimum loses over 300 ms |
| The same, with [bookings](../docs/bookings.md) of moving terminals | Each change takes effect once, the forecast has the table's bookings, and single faults break no promise |
| A region goes back to an earlier state | The calls are linearizable |
| The registry goes back | No identifier is issued twice |

After healing, each admitted customer must be in exactly one ledger, with its terms, and be planned, charged and served. The [charges](holds.md#verification-of-holds) must equal the ledgers, which also have generated users and vehicles. `make mutation-check` plants violations that it must notice.

[customers.pml](../specs/customers.pml) and [read_leases.pml](../specs/read_leases.pml) are [Spin models](../docs/testing.md) of the requests and the read leases.
