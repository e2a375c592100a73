# Durable terminals and releases

## Problem

A host saved its whole state every 2 s, outside the node interface, and answered at once. Three tests of
`tests/end_to_end/test_durability.py` fail on `a14b530`: after a kill, an admitted terminal was `inactive`; a created one
answered 409; and after release, move and request, the ledgers did not reach the expected counts in 120 s. The
last had no fault: the request overwrote the release before it was sent.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| What is written | A log of changed users through `NodeContext::submit_write`, with group commit | The whole table per commit: 800 kB per API call at 50,000 users |
| Who waits | Answers, per user; requests of external terminals | Generated users' requests too. A full disk would stop the load, and their requests follow from the scenario |
| Identifiers after a rollback | A second copy of the log outside the data directory | A high-water mark there costs the same sync, but lost terminals then need a release in every region. A ledger entry per creation makes it need radio coverage and a quorum |
| Lost release | The terminal stays bound to one region until a refusal or release commits | Releases in parallel with the next request. A duplicate of that request can then be admitted in two regions while the earlier admission is still in transfer |

The binding also closes two leaks of the same kind: a retry in another region after `commit_timeout`, and a late redirect
of an earlier admission. Its cost is that a request waits for the old region's quorum.

Because sequence numbers are saved first, a crash needs no other recovery than a stop, and admitted generated users no longer
all request again.

Nothing inside a state directory can tell which identifiers were issued after a copy of all of it was made. The launcher therefore
reads the unused identifiers' entries from every leader after a restart, and the host adopts them. That misses terminals that never
requested admission, and all of them if the ledgers were rolled back too. Independently, a
request with other terms no longer inherits the ledger's admission, which had let 3 Gbit/s past admission control.

## The model test

Its first version passed 900 seeds, but also passed when requests preceded the sync: later moves and releases removed the leaked
entries. It now stops using terminals at random and at crashes.

After requests got one repeat interval, 1 of 1,000 seeds leaked an admission. A new leader redirected a release by an entry
that its unapplied log had replaced. A redirect now waits for a commit of the unchanged entry. Storing the release's sequence number
in that entry would be wrong: it would reject the user's return, and two regions would redirect to each other.
The stricter test then passed 2,000 seeds.

| Planted bug | Failing seeds of 20 |
|---|---|
| Answers precede the sync | 16 |
| Both copies are in the data directory | 19 |
| Requests precede the sync | 8 |
| A request overwrites a release | 20 |
| `commit_timeout` ends the binding | 4 |
| Redirects of any sequence number count | 0 |
| Unsaved arrivals are forgotten | 3 |

## Cost

Measured on a shared 32-core machine with a load average near 30. The API figures are from three alternating runs of `PUT demand`.

| | `a14b530` | Now |
|---|---|---|
| One caller: median; p99 | 1.0 ms; 1.2 to 1.3 ms | 1.6 ms; 2.0 to 8.3 ms |
| 16 callers, of at most 1,000 calls per second | 988 to 996 | 990 to 996 |

In one `perf` profile of a 20 s simulation in which 200,000 users arrive, marking and writing changes took 0.8% of all samples. A user
that does not change costs nothing.

## The resulting design

### Restarts

A host appends each changed admission, token and [customer row](../docs/design.md#the-registry) to `data/terminal-host-N/terminals.log`, and
to a second copy, `cluster/terminal-host-N/terminals.log.backup`. At a start it takes each record from
either copy, so one can be old, missing or damaged. If a record since the newest snapshot is valid in no copy, a host with generated users refuses to start, and changes neither; a customer host reads its rows from the registry.
A record has a checksummed revision at both ends. A damaged record with neither intact, or from a release without them, can count as the newest.
A running host rewrites both copies when it finds one removed, truncated or replaced.

A first request from a tile that is about to be [split off](growth.md#steps-of-a-split) waits until both copies are synced. Other changes are
saved once per epoch. After a restart, a generated user repeats its request or uncommitted release with a higher sequence number, or only reports if it is admitted.
A host with customers first keeps its radios off until its rows are current: for 0.4 s if the registry does not answer, and at most for 5 s.

The log holds checksummed records of [terminal_log.proto](../src/terminal_host/terminal_log.proto), format
version 4, and is compacted into snapshots. A host reads versions 2 and 3, and the `admissions.bin` and `external.bin` of version 1.
A deleted customer is freed once its links have ended, except for its row of about 220 bytes, its name and its fleet.

A ready leader answers `unknown` to the report of a user that it lacks. The terminal then repeats its request, and keeps its token and floors until the answer.
The registry [repairs](registry-customers.md#repairs) all other differences between customers and ledgers.
