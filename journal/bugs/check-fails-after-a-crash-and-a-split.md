# `check` refused a crashed segment that a split followed

**Found by** `test_batches_survive_crashes_and_more_hosts`, in 2 of 2 runs. `check` exited with 2: "region 4 does not exist".

**Cause.** After a host's crash, the segment's last checkpoint keeps its layout, while the access nodes record into that segment until the rotation.

**Fix.** The checker skips a row that names an unknown region or access node if the row follows the end of the window.

**Tests.** That test, and `SafetyTest.OnlyRowsAfterTheEndCanNameAnUnknownRegion`.
