# `simulate --output` deleted a backup inside an earlier run

**Found by** a model that read the earlier fix. A backup under the `data/` or `hosts/` of an earlier run was deleted with that run, and a run could be written into the `data/` of a state directory.

**Cause.** Only the parents of the output directory were checked, and only if it held an earlier run.

**Missing invariant.** No command deletes a backup or a state directory, or writes into the directories of its nodes.

**Fix.** `OutputDirectory::create` searches everything that it would remove before it removes anything, and always checks the parents.

**Cost.** One more scan of the earlier run.

**Test.** `test_simulate_leaves_backups_and_state_directories_alone` in `tests/end_to_end/test_backup.py`.
