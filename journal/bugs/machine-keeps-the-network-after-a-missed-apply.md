# A machine that had missed an `apply` kept the old network

**Found by** an independent model tester. A machine that stopped before a full disk let it store an `apply`, or that was down at the time, needed a new directory from `restore --replace-host`.

**Cause.** Only the command carried a network to a machine.

**Missing invariant.** A machine that returns catches up by itself.

**Fix.** Before its nodes start, a launcher downloads the satellites, cells and gateways from a launcher with a higher revision, and verifies their digest. It does so before it fetches layout changes, which can name a new gateway.

An independent model tester then showed that `up` refused the scenario file if the missed `apply` had read one of its own input files, overwritten. `up` now repeats that comparison after the download,
and also downloads the element catalogue, which has the records that the `apply` skipped.

**Cost and limits.** `LayoutGossip` has two new fields. A running machine does not download, because the operator's `apply` can still be on its way, and neither does one that starts while no other runs. While no machine
with the `apply` runs, `up` still takes overwritten input files for an edit. So it does after an `apply` that skipped all records, which changes no revision (`known_issues/test_open_launcher_issues.py`).

**Test.** `test_machine_that_stops_before_it_can_store_an_apply_gets_it_from_another`, `tests/end_to_end/test_missed_apply.py`.
