# A repeated `apply` took effect in the past

**Found by** an independent model tester, who failed one directory sync. The repetition exited with 0 and retired all satellites at once.

**Cause.** The failed `apply` had already replaced `scenario.bin`. The repetition started from that file, and so deployed the first command's epoch.

**Missing invariant.** An update starts from the network in force, and the stored scenario converges to that network.

**Fix.** `apply` asks the launcher for the scenario. After a failed write, the launcher stores the scenario in force again, and retries every second.

**Test.** `test_apply_ignores_an_update_that_a_failed_write_left_on_disk` in `tests/end_to_end/test_launcher_faults.py`.
