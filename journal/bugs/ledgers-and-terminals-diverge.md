# Nothing reconciled ledgers and terminals

**Found by** an independent model tester and a model reviewer. After an interrupted `recover` or a restored `raft.log`, terminals
stayed `admitted` without an entry, and deleted ones kept theirs.

**Cause.** Only the last step of `recover` made terminals ask again, and nothing repeated a committed release. The missing
invariant is that both sides converge by themselves.

**Fix.** A ready leader answers `unknown` to a report of a user that it lacks. The terminal repeats its request under the same
sequence number, so an outdated `unknown` changes nothing. Released terminals do not report, so hosts also scan the ledgers through
the launcher, and repair ended admissions, older terms and entries in a second region.

**Cost.** Up to 10 queries per second and host. The scan reads under 300 entries per second, so a host with 50,000 users needs minutes
to find a restored entry. A lost admission or increase passes admission control again, and can be refused.

**Tests.** `ReconciliationTest.UsersOfAnEmptyLedgerRequestAgainWithoutACommand` and
`RestoredLedgerGetsLaterAdmissionsChangesReleasesAndTransfers`. The latter raises the term, as `restore` does. Without that, the
restored replicas elected their previous term again, and the repeated increase got `no_capacity`.
