# `backup` omitted the only valid copy of a terminal log

**Found by** an independent model tester, as a regression of [the fix for unreadable logs](bug-unreadable-log-stops-its-node.md). With one copy unreadable and the other damaged, `backup` exited with 0, and the restored host did not start.

**Cause.** `backup` tested only that the other copy was readable.

**Fix.** It decodes that copy as a starting host does, and otherwise exits with 3.

**Test.** `test_backup_omits_no_log_whose_other_copy_is_damaged`.
