# A partition doubled a customer's bytes

**Found by** an independent model tester. After a partition of 30 s, the records had twice the customer's demand.

**Cause.** The isolated instance and its successor both had grants, and the reader added the bytes of all records.

**Fix.** Each epoch takes its bytes from one record: that of the highest assignment that served it. A host without a read lease adds checkpoints of its sums, so the reader can divide a record. Between two checkpoints it interpolates; they are 0.8 s apart, and later an eighth of the lapse's age.

**Test.** `UsageTest.BytesOfTwoInstancesInOneEpochCountOnce`, `test_recorded_bytes_do_not_exceed_the_demand`.

**Cost.** Two or three checkpoints in each open record per election of the registry. A record of an earlier release has none, and is divided by its served epochs.
