# `check` lost the violations of a segment that a crash ended

**Found by** an independent model tester. All access nodes were stopped for 4 s and the launcher was then killed. `check` listed the segment as not checked, and reported no violation.

**Cause.** A terminal host records a link or grant when it ends, so a file without its closing rows cannot show that a user was unserved. The faults were stored only at a rotation.

**Missing invariant.** At any instant, the disk has a recent state from which the open segment can be closed.

**Fix.** Hosts and the launcher replace [checkpoint files](../../docs/history.md#state-directories) on their output threads. The reader uses the prefix of each record file that its checkpoint names.
No existing format changed, and earlier programs ignore the new files.

**Tests.** `tests/end_to_end/test_crashed_segments.py`, for a crash of the launcher and of one host.

**Cost.** A checkpoint takes a host as long as a rotation, so the interval grows with its size. With 50,000 users it had 650 kB and came about every 30 s, and the
host's largest lag was 23 ms, against 21 ms for a rotation. A host of that size therefore loses up to 33 s of its segment.

**Rejected.** Checking the closed rows alone proves the safety counters, but no outage: an open grant can cover any gap. Appending checkpoints to the record file would multiply its size.

**Not fixed.** Nothing is synced, so a power loss can still cost the whole segment. The verdict lists it as not checked.
