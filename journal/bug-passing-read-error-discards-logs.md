# A passing read error made replicas discard intact logs

**Found by** an independent model tester, as a regression of [the fix for unreadable logs](bug-unreadable-log-stops-its-node.md). After 8 s of `EIO` during `up`, all replicas had empty logs, and the region needed `recover --accept-data-loss`.

**Cause.** Nothing read `raft.log.unreadable` again, and a second error deleted it.

**Missing invariant.** Only data from a leader supersedes a log that may be intact.

**Fix.** A replica whose log is still empty and counts as lost polls the kept file. Once that is readable, intact and of no earlier term, the replica exits, and its next start renames the file back. A second error keeps the earlier file under another name.

**Limits.** The exit makes `check` report its window as invalid. A file from an older error can replace a log that is lost later, like an older disk. After two errors in a row, the operator must rename the first file back.

**Tests.** `test_replicas_restore_logs_that_become_readable` and `test_second_read_error_keeps_the_file_of_the_first`.
