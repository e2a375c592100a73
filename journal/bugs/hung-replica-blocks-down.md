# `down` did not end while a replica's disk hung

**Found by** an independent model tester, with `fsfreeze`. The launcher stayed, so `up` was refused and the machine's other nodes could not return.

**Cause.** A process that waits for a disk does not exit, even after SIGKILL. The launcher waited for it, because only its own lock kept a new process from reading a log that the old one could still change.

**Missing invariant.** Whoever can still write to a replica's directory holds that replica's lock.

**Fix.**

- A replica, and a launcher's task that changes its directory, holds one byte of `replicas.lock`. The kernel releases it when the last thread has exited.
- The launcher kills a replica that has not stopped after 15 s, and exits without it or its disk task.
- `up` waits at most 10 s for replicas. If the old process still has its lock, it can also have its port, so the new one binds that itself.

**Cost and limits.** Until the next `up`, that port is not reserved while its replica is dead. If all replicas of a region restarted, the region waits for the hung one, as for any absent member, or for `recover`.

On a frozen ext4 file system, `down` took 17 s and `up` 12 s, and the replica voted within 2 s of the thaw. In the first attempt, the new process failed once in five runs, probably because the kernel
released the lock before the port. It now repeats the bind.

**Tests.** `test_down_ends_while_a_killed_replica_does_not_exit`, `test_up_serves_while_the_previous_process_of_a_replica_does_not_exit`.
