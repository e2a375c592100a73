# Losing one copy of a terminal log destroyed both

**Found by** an independent model tester. One copy of a running host's log was removed, truncated or reverted, the host saved one
change, and the cluster restarted. 25 of 45 terminals were lost, and 10 deleted ones returned.

**Cause.** `DiskWriter` appended with `O_CREAT` to whatever had the file's name. The result had the same last revision as the intact
copy, won the tie, and the first snapshot overwrote the intact copy.

**Missing invariant.** An append goes only to the file that the writer last left. A log is a chain from a snapshot to its newest record.

**Fix.** The writer remembers each file's inode and size and fails an append if they differ. The host answers a failed append with an
immediate snapshot of both copies, so the waiting request succeeds. Appended records name their predecessor, and the reader follows that
chain through the records of both copies. Records of earlier releases lack the field; for them the latest predecessor in either copy holds,
which also repairs a pair that the bug had already produced. Older programs ignore the field, so it needs no format version.

The modification time was considered as part of a file's identity and left out: a write that fails with `ENOSPC` can change it.

**Cost.** One `fstat` in place of one `lseek` per append, and about 6 bytes per record.

**Tests.** `DiskTest.AppendsOnlyToTheFileThatItLeftOrFound`, `TerminalStoreTest.CopyWithoutASnapshotOrWithAGapIsDamaged`,
`TerminalStoreTest.RewritesBothCopiesAndAnswersAfterAFailedAppend`, and on processes `test_running_nodes_rewrite_removed_logs`.
