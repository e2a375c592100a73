# A hung disk blocks the launcher (open)

**Found by** an independent model tester, with `fsfreeze`. Nodes keep serving, but `status`, the API, restarts and other machines' queries wait for the disk.
It showed at a layout change, and at `replace` of a replica whose own disk hung.

**Cause.** The main loop itself stores the scenario, erases data directories and waits for killed processes.

**Missing invariant.** The main loop makes no call that waits for a disk.

**Not fixed.** A timeout on storing the scenario would not suffice: the launcher's log, the history rotation and the opening of a node's log block in the same way. All of them need a worker thread.

**Test.** `test_launcher_answers_while_a_write_hangs` in `tests/end_to_end/known_issues/test_open_launcher_issues.py` is an expected failure.
