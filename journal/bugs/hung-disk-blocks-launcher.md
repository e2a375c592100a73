# A hung disk blocked the launcher

**Found by** an independent model tester, with `fsfreeze`. Nodes kept serving, but `status`, the API, restarts and other machines' queries waited for the disk.
It showed at a layout change, and at `replace` of a replica whose own disk hung.

**Cause.** The main loop itself stored the scenario, rotated the history, wrote its log, opened nodes' logs, erased data directories and waited for killed processes.

**Missing invariant.** The launcher's thread makes no call that waits for a disk.

**Fix.**

- The supervisor keeps a backlog for each node: its killed process, then its disk tasks on another thread, then its next process. That process counts as loading, and its commands wait in its channel.
- A node opens its own log, and the launcher writes its log on another thread.
- `Service::run_disk_task` runs each access to the state directory on another thread. Meanwhile the launcher answers queries and the requests that need no disk, restarts nodes and executes faults.
  The other steps keep their order, so no change needed a state machine.
- A drain waits at most 2 s for its record, and the write continues in the background. It answers other machines meanwhile: an independent model tester saw them report an outage for those 2 s.

**Regressions of the first fix**, found by an independent model tester. An `apply` took effect in the past, because only a failed write postponed it; a slow one now does too. `restart` killed nodes that could not start on the hung disk. It now waits until the disk responds.

**Limits.** A node that restarts on the hung disk waits for it. A terminal host restarts only after the disk has returned, because it needs a new history segment. `down` waits for the state disk too.

**Tests.** `tests/end_to_end/test_hung_disk.py`. On a frozen ext4 file system, `status` answered in 0.07 s.
