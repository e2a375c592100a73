# A layout entry crashed every new leader

- **Found by** an independent model tester: after a leader crash during a move or split, each successor exited when a user released.
- **Cause.** The leader decoded its unapplied entries as ledger batches, layout changes included.
- **Invariant and fix.** Every reader classifies a log entry with `parse_log_entry`. The stored format is unchanged.
- **Test.** `LogEntryTest`, which was not run without the fix. Both real-process reproductions passed once.
