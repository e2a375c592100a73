# Terminal recovery blocked the launcher and skipped regions

**Found by** an independent model tester. With one replica down, recovering 1,000 customers blocked `status` and the API for a
minute. A directory from before a split lost 38 of 66 customers, and issued their identifiers again.

**Cause.** The launcher's main loop asked all replicas for each page and waited for the silent one. It did so once, with whichever
layout it had at its first tick. The missing invariants are that the launcher waits for no node, and that recovery uses the
committed layout.

**Fix.** Recovery is a state machine in the host, and the launcher only relays its queries with callbacks. The first answer of a
ready leader counts. A page of region 0 counts only if that leader has no layout change that the launcher lacks, and creation
resumes only when the host has read every active region.

**Tests.** `test_terminal_recovery.py`.
