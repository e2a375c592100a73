# A returning machine stopped a recovered region

**Found by** an independent model tester. A move had completed on machines that then failed, and `recover` continued from a log without it. When one of those machines returned, it spread the move.
The removed replica stopped, and the region waited "for all members to compare logs" until a second `recover`.

**Cause.** Only a restored machine kept a removed replica until its successor voted.

**Missing invariant.** A replica stops only when its group no longer counts it.

**Fix.** A machine on which `recover` has run does the same, voters keep sending to a removed replica while their membership has it, and the leader repeats the move. A removed replica resigns its leadership, because the returning machine has no key for it.

**Failed attempt.** The remaining voter gave the slot to the successor at once. It won the election, but both other members then discarded logs that contradicted the recovered one, so a majority had lost theirs.

**Cost and limit.** After a `recover`, a moved replica stops about 1 s later. If its machine restarts during the repeated move, the region can need `recover` again.

**Test.** `test_returning_machine_with_a_lost_move_keeps_the_recovered_region_working`.
