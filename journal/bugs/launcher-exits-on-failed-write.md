# A failed write stopped every node

Independent model testers filled the disk before a retirement, and made one node's log impossible to open. The launcher exited.

**Cause.** `fmt::print` throws on a full disk, and no exception was caught in the main loop. The control channel asserted that
each message parses. The missing invariant: one failed step ends nothing else.

**Fix.** Each step of the loop catches and logs. A node runs without its log, a failed spawn counts as an exit, and the
control channel discards invalid and oversized messages. `up` recreates deleted `logs`, `segments` and `data` directories.

**Test.** `test_retirement_and_drain_need_no_write`, `test_node_restarts_without_its_log` and
`test_up_recreates_deleted_directories` in `tests/end_to_end/test_launcher_faults.py`.

**Cost and limits.** `up` needs space for the keys and the network file; see up-exits-on-a-full-disk.md.
