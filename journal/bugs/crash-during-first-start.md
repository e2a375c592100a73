# A crash during the first `up` left a directory that never served

**Found by** an independent model tester. Later starts waited "for disks to be restored", or refused with "already contains 'scenario.bin'".

**Cause.** `state.bin` was stored before any replica had a log, and `scenario.bin` before the directory was recognizable as a state directory.

**Missing invariant.** After a crash at any step of a first start, the next one either resumes or starts over.

**Fix.** `first_start.cpp` creates the marker `segments.new` before any other entry, and renames it to `segments` when the layout is complete. The launcher stores an empty log
for each initial replica before `state.bin`. It does so after the replicas have read their directories, because a replica that starts from a file does not vote at once.
A first `up` now also waits for disk space.

On several machines, a repetition after `--start-time` still counted as a lost disk. A first `up` before that time now begins with an empty file `first-start-DIGEST`, of the host's name and the time,
and removes it before any node starts. While it exists, no replica has voted, so a later `up` gives them empty logs.

**Cost and limits.** Three syncs per replica at the first start. A machine whose very first `up` follows `--start-time` still counts as one with a lost disk, because nothing distinguishes the two.

**Tests.** `tests/end_to_end/test_first_start.py`, `test_first_up_can_be_repeated_after_a_full_disk`.
