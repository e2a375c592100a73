# `down` lost the last service records

**Found by** an independent model tester. With 300,000 minimums on four CPUs, `down` exited with 0, and about 40% of them lost 10 to 37 s of records.

**Cause.** The launcher waited a fixed 4 s for collecting, storing and replicating together, and ignored the timeout. A host that took over 1 s for its last settlement counted as stopped.

**Missing rule.** `down` always stops, and saves the records or says what it could not.

**Fix.** The launcher first takes all records into memory, then stops the nodes, and stores the records for as long as that makes progress. It gives up after 6 s without any. The answer to `stop` now comes at that point, and lists the losses,
which `down` prints and returns as `lost_service_records`. Its exit status stays 0, because the cluster has stopped.

**Rejected.** Only a longer timeout: the hosts serve while they wait, and that time would be unknown.

**Wrong at first.** Both threads closed their connections at once, so neither checkpointed SQLite's log. They now close in turn.
The launcher also answered no peer while it stored, so machines that stopped together waited 5 s for each other. They now take 0.3 s.

**Result.** The same run took 6.8 s to stop, and no sampled terminal had over 6.6 s unknown.

**Cost.** `down` takes as long as the records need, and 6 s instead of 4 s beside a disk that hangs.

**Test.** `test_down_saves_the_last_records_or_reports_their_loss` shows the report. The loss by size needs 300,000 minimums, and has no test in CI.
