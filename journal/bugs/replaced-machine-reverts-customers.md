# A replaced machine reverted its customers

**Found by** an independent model tester. After the loss or rollback of a terminal machine's directory, moves and deletions were
undone, names and demand lost, identifiers issued again, refused terminals stopped retrying, and later admissions leaked.

**Cause.** The settings existed on that machine only, and a ledger entry describes just an admission. The missing invariant is that
confirmed settings have a copy that outlives one machine.

**Fix.** Each command raises the terminal's revision. The host replicates the settings through a region's Raft log, and a restarted
host adopts every copy with a higher revision. A digest per range keeps an intact host from reading the copies. Older programs ignore the
added fields, so no format version changed.

**What remains.**

- A change that is [confirmed without a quorum](change-confirmed-before-its-copy.md) has no copy.
- If all directories are rolled back, no process has a trace of the later changes.
- Backups of several machines differ in time. Settings converge to the newest backup. An admission that the ledgers' backup lacks is
  decided again, and can be refused.

**Cost.** One Raft row per changed terminal and exchange. Replicas keep each copy, also of a deleted terminal, and encode all
of them in the last step of a snapshot. That was not measured.

**Test.** `HostRecoveryTest.KeepsConfirmedSettings`, with a lost and an older disk.
