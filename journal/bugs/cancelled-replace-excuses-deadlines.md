# A cancelled `replace` was recorded as the loss of a disk

**Found by** the project's own records. `check` could then excuse missed deadlines, as if most replicas had lost their logs.

**Cause and fix.** The kill is recorded before the disk is replaced. A cancellation now corrects that record.

**Test.** `test_replace_that_times_out_on_a_hung_replica_disk_has_no_effect`.

**Limit.** A history segment that closes in the 2 s between the two keeps the first version.
