# Retention stopped on a full disk

Independent model testers filled an ext4 file system. No segment was deleted at any age.

**Cause.** Deletion ran only after a new segment had been created. The missing invariant: freeing space needs none.

**Fix.** Each rotation and each start deletes expired segments first.

**Test.** `test_history_expires_while_no_segment_can_be_created` in `tests/end_to_end/test_launcher_faults.py`.
