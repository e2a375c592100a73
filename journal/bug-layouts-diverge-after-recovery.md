# Layouts diverge after a recovery of region 0 (open)

Found by an independent model tester. `recover` can lose committed layout changes that only a stopped machine still has. Later changes reuse their indexes, and
that machine returns with other replicas, or other regions, than the rest.

**Missing invariant.** Every machine's changes are a prefix of those in region 0's log.

**State.** If a machine with the changes runs during the recovery, the others learn them. Otherwise `status` names the machine and the remedy, `restore --replace-host`.

**Not attempted.** The machine could drop its own changes, but they number its replicas' directories, the regions in its terminal logs and the nodes in its history.

**Tests.** `test_layout_survives_a_recovery_of_region_0_on_a_running_machine`. `test_layouts_converge_after_a_recovery_of_region_0` requires the report, and is an
expected failure otherwise. Its earlier set-up started the machine before the recovery, which hid the bug.
