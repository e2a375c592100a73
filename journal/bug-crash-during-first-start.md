# A crash during the first `up` left a directory that never served

**Found by** an independent model tester. Later starts waited "for disks to be restored", or refused with "already contains 'scenario.bin'".

**Cause.** `state.bin` was stored before any replica had a log, and `scenario.bin` before the directory was recognizable as a state directory.

**Missing invariant.** After a crash at any step of a first start, the next one either resumes or starts over.

**Fix.** `first_start.cpp` creates the marker `segments.new` before any other entry, and renames it to `segments` when the layout is complete. The launcher stores an empty log
for each initial replica before `state.bin`. It does so after the replicas have read their directories, because a replica that starts from a file does not vote at once.
A first `up` now also waits for disk space.

**Cost and limits.** Three syncs per replica at the first start. On several machines, a first `up` that is repeated after `--start-time` counts as a machine with a lost disk (`known_issues/test_open_launcher_issues.py`).

**Tests.** `tests/end_to_end/test_first_start.py`, `test_first_up_can_be_repeated_after_a_full_disk`.
