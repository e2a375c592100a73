# Layouts diverged after a recovery of region 0

**Found by** an independent model tester. `recover` can lose committed layout changes that only a stopped machine still has. Later changes reused their indexes, and
that machine returned with other replicas, or other regions, than the rest. If it had more changes, the rest could append those to their own.

**Missing invariant.** Machines that have the same change at an index have the same changes before it, and the newest history wins.

**Fix.** Each change carries the Raft term that committed it and that of the change before it. Launchers append a change only behind its predecessor.
A machine whose last term is lower than a conflicting machine's removes its changes back to the common ones, archives their replicas' disks, and fetches the
rest. It does so before its nodes start; a running launcher stops them and starts again. A terminal that has saved an unknown region turns to region 0.

Treating region 0's log as the authority was rejected: a starting machine has no replica to ask, and a recovered log can lack every change.

**Regressions of the first fix**, found by an independent model tester. Region 0 dropped proposals that followed an older change than its own, for good if all launchers had
adopted a returning machine's change while another was committing. Only the leader's launcher checks this now: `LayoutChangeCanFollowAnOlderOneThanTheLogHas`.
The restart also read the scenario file again, and exited if an input file had changed.

**Cost and limits.** `LayoutChange`, `NumberedChange` and `LayoutGossip` have new fields. Changes of earlier versions have term 0, so layouts that diverged
before the upgrade are only reported. After two recoveries from disjoint machines, the latest change wins even if the second recovery lost it.

**Tests.** `tests/end_to_end/test_lost_layout.py`, and `Restart.ReportsToRegion0IfTheSavedRegionIsNotInTheLayout`.
