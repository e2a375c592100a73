# A crash during the first `up` left a directory that never served (open)

**Found by** an independent model tester. Later starts waited "for disks to be restored", or refused with "already contains 'scenario.bin'".

**Cause.** `state.bin` was stored before any replica had a log, and `scenario.bin` before the directory was recognizable as a state directory.

**Missing invariant.** After a crash at any step of a first start, the next one either resumes or starts over.

**Not fixed yet.** The launcher should store an empty log for each initial replica before `state.bin`, and a marker should cover the creation of the directory.
For the same reason, a first `up` does not wait for disk space.

**Test.** `test_up_serves_after_a_crash_before_the_first_write_of_any_replica` is an expected failure.
