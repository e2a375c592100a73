# A disk from before `recover` contradicted the recovered log

Found by a model reviewer, by reading. A replica that missed `recover` and returned with its disk kept the lost entries, appended the new ones to
them, and could later lead with a ledger that no other replica had.

**Cause.** A follower assumed that its committed entries match every later leader's.

**Missing invariant.** A follower acknowledges only entries that it has compared with the leader's log.

**Fix.** The term jump of `recover` is the generation number: no earlier entry has such a term, so a position identifies an entry across recoveries.
A follower reports nothing as synced until its last committed position matches. On a contradiction it discards log and ledger, and catches up as a new
incarnation. A separate stored number was rejected: it misses recoveries by earlier versions, and a leader on whose machine `recover` never ran.

**Tests.** `StaleLogTest`, `StaleVoterTest`.

**Cost.** No format changes. The returning replica's lost entries are overwritten.

## A restored cluster and its original

No process can detect that both run on different machines. A cluster without `--host` sends only on loopback. With `--host`, the copy has the
original's addresses, so two complete copies can only run in networks that do not reach each other. In both cases, a copy receives the same
files and datagrams whether the original is destroyed or running, and it must serve in the first case. The original receives nothing from the restore.
A generation number changes neither input. Only an arbiter outside both could decide, and the system has none.
