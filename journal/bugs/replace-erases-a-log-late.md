# `replace` can erase a log long after its quorum check

**Found by** an independent model tester, and repeated by a second one after requests began to expire on a hung state disk.

**How it shows.** Only the replica's own directory hangs. `replace` queues the erasure, another replica loses its disk, and the first disk returns. The erasure then removes the second of three logs, and the region needs `recover`.

**Cause.** The supervisor's disk task (`submit_disk_task`) does not expire, and does not check the quorum again.

**Open.** `known_issues/test_late_erasure.py`. No fix was tried. An expiry alone would not suffice, because the erasure itself can be the call that hangs. Setting the log aside, as `recover` does, would keep it.
