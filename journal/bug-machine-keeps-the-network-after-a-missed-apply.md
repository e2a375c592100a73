# A machine that had missed an `apply` kept the old network

**Found by** an independent model tester. A machine that stopped before a full disk let it store an `apply`, or that was down at the time, needed a new directory from `restore --replace-host`.

**Cause.** Only the command carried a network to a machine.

**Missing invariant.** A machine that returns catches up by itself.

**Fix.** Before its nodes start, a launcher downloads the satellites, cells and gateways from a launcher with a higher revision, and verifies their digest. It does so before it fetches layout changes, which can name a new gateway.

**Cost and limits.** `LayoutGossip` has a new field. A running machine does not download, because the operator's `apply` can still be on its way, and neither does one that starts while no other runs. The download has no element files: if
the scenario's own files were overwritten for the missed `apply`, start that machine without the scenario file (`known_issues/test_open_launcher_issues.py`).

**Test.** `test_machine_that_stops_before_it_can_store_an_apply_gets_it_from_another`.
