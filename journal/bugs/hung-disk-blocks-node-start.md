# No node started while the state disk hung

**Found by** the project's own records.

**Cause.** A new process created its log and its record file on its main thread. A running node writes both on another thread.

**Fix.** That thread creates them too, and the node waits for each for at most 1 s.

**Test.** `test_launcher_works_while_opening_the_log_of_a_node_hangs` used to assert that the gateway stays down, and now that it answers. It blocks the file with a FIFO; no frozen file system was tried.

**Limits.** Replicas and terminal hosts need the disk to start. A killed process that waits inside the kernel does not exit, and its successor waits for it.

**No fix: `down` and `up` beside a hung replica disk.** All members have then restarted, and none can tell whether its disk is old. The hung one can hold the only copy of a committed entry, so an election needs it.
A mark of an orderly stop would prove nothing, because an old copy of the disk has one too. `recover` accepts that risk explicitly.
