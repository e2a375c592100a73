# A replica whose log was removed while it ran never started again

**Found by** an independent model tester. After `down` and `up` the replica exited with "format version N is not supported", and its region had no leader.

**Cause.** The [same append](append-to-a-changed-terminal-log.md) created a file without a header. Its first `LogUpdate` parsed as a
`FileHeader` whose version was the term.

**Missing invariant.** An append goes only to the file that the writer last left, and a file without a leading snapshot is damaged.

**Fix.** The append now fails, and the replica's existing handling of failed writes replaces the file from memory. A file that an earlier release
left in that state is recognised by `first_index`, which no header has, and counts as corrupt, so the replica catches up.

**Cost.** The replica acknowledges nothing for about 100 ms, until the file is replaced.

**Tests.** `LogFileTest.FileThatStartsWithAnUpdateIsCorrupt`, `test_running_nodes_rewrite_removed_logs`.
