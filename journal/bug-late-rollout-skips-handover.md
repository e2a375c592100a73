# An `apply` that a full disk delayed past its epoch interrupted all minimums

**Found by** an independent model tester, who replaced all satellites on a full disk and freed it after the epoch. All 100 minimums lost 0.7 to 0.9 s.

**Cause.** The nodes loaded a network in which the old satellites had already retired, and the new ones had not started.

**Missing invariant.** Nodes load an update at least `orbit_cache_horizon` before its epoch.

**Fix.** Before it retries a failed write, the launcher postpones and stores the whole update if fewer than 18 s remain. Starting the new satellites first
would not suffice, because the users would still have no time to hand over.

**Cost.** The change takes effect up to 23 s after the write succeeds. While the write fails, the scenario is stored every 5 s.

**Still open** on several machines: the others have loaded the update with its epoch, and all must have the same network.
`tests/end_to_end/known_issues/test_open_launcher_issues.py` shows it.

**Test.** `test_apply_that_fails_past_its_epoch_is_postponed` in `tests/end_to_end/test_launcher_faults.py`, and `NetworkUpdateTest.PostponedUpdateEqualsOneWithALaterEpoch`.

## A node that restarts during the delay

Another model tester crashed the terminal hosts while the disk was full, and no minimum was served from the update's epoch on. The launcher had
replaced `network.bin` before the key files failed, so restarted nodes loaded an update whose satellites had no process. It now writes
`network.bin` last. Test: `test_failed_apply_leaves_the_previous_network_for_restarted_nodes`.
