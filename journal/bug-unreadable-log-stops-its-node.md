# One log file that returned EIO kept its node from starting

**Found by** an independent model tester. After `down` and `up`, one such `raft.log` of three left its region without a leader, because that election needs all members. One of a terminal host's two copies
stopped that host and `backup`. Random bytes in the same file did no harm.

**Cause.** A node exited at any read error, before the code that handles damage.

**Missing invariant.** A file that the disk cannot return is a damaged file.

**Fix.** After five failed reads in 2 s with `EIO`, `EBADMSG` or `EUCLEAN`, the node gets the file as empty. A replica then counts its log as lost and catches up, and a host uses its other copy or refuses to start.
A hard link `NAME.unreadable` keeps the file, in case the error ends and no other copy is left. `backup` omits one unreadable copy of a terminal log if the other is valid.

**Cost and limits.** A start reads each log twice, the second time from the page cache.
A node whose whole disk has failed still does not start.

**Tests.** `tests/end_to_end/test_unreadable_logs.py`.
