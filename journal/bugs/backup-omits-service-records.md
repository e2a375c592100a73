# `backup` succeeded without the service records

**Found by** an independent model tester. With a missing or full `TMPDIR`, or a stopped directory that was read-only, `backup` exited with 0 and warned that "the other replicas of its group have its data". After `restore`, every customer had 0 s of service.

**Cause.** A failed copy of the records was filed among the unreadable replicas, which only a lost majority makes an error.

**Missing rule.** `backup` exits with 0 only if it has every confirmed change and the service records.

**Fix.** The local machine's temporary copy is in the backup's own directory, which needs the room anyway. A stopped, read-only store is copied as files, with its write-ahead log. If any machine's records are still missing,
the backup is completed, so that it can be restored, and the command exits with 3 and names the machine. The backup before an upgrade names what it omits.

**Cost.** The output directory briefly holds the local records twice. Other machines still need `TMPDIR`.

**Tests.** `test_backup_has_the_records_or_fails` and `test_backup_fails_without_the_records_of_another_machine`. The read-only directory needs a mount, and has no test in CI.
