# An `apply` that a full disk delayed past its epoch interrupted all minimums

**Found by** an independent model tester, who replaced all satellites on a full disk and freed it after the epoch. All 100 minimums lost 0.7 to 0.9 s.

**Cause.** The nodes loaded a network in which the old satellites had already retired, and the new ones had not started.

**Missing invariant.** Nodes load an update at least `orbit_cache_horizon` before its epoch.

**Fix.** Before it retries a failed write, the launcher postpones and stores the whole update if fewer than 18 s remain. Starting the new satellites first
would not suffice, because the users would still have no time to hand over.

**Cost.** The change takes effect up to 23 s after the write succeeds. While the write fails, the scenario is stored every 5 s.

**Test.** `test_apply_that_fails_past_its_epoch_is_postponed` in `tests/end_to_end/test_launcher_faults.py`, and `NetworkUpdateTest.PostponedUpdateEqualsOneWithALaterEpoch`.

## A node that restarts during the delay

Another model tester crashed the terminal hosts while the disk was full, and no minimum was served from the update's epoch on. The launcher had
replaced `network.bin` before the key files failed, so restarted nodes loaded an update whose satellites had no process. It now writes
`network.bin` last. Test: `test_failed_apply_leaves_the_previous_network_for_restarted_nodes`.

## Several machines

The other machines have loaded the update with its epoch, so one machine cannot postpone it. Its retired nodes lost their users and their replacements
had no process. The same happened if the disk was already too full for `scenario.bin`.

**Missing invariant.** No step between an accepted update and the nodes needs disk space.

**Fix.** While it cannot write, the launcher sends each node its network, endpoints and keys over the control channel, at each reload and start
(`flush_deployment`). It retries the writes every second, and commands ask it for the scenario. Writing all files before accepting the update was
rejected: the refusal leaves this machine with another network than the rest.

**Cost and limits.** One copy of the network per node and reload while the disk is full. A launcher that stops before it has stored the update returns with
the old network, which `status` reports. Layout changes and key rotations still wait for the disk, because the other machines wait for them.

**Tests.** `test_apply_on_several_machines_*` in `tests/end_to_end/test_full_disk.py`.
