# A paused node missed a history rotation

**Found by** an independent model tester. After a `fault pause` across a rotation, the node kept writing to the old segment, and `check` called the window invalid for a missing file.

**Cause.** Only running nodes got a new file.

**Fix.** Every process gets one. A paused node finds the command when it resumes.

**Test.** `test_paused_node_continues_its_history_in_the_current_segment`.
