# A crash just after an admission omitted the whole downtime

**Found by** an independent model tester. Availability was 0.94 instead of 0.19.

**Cause.** A gap was owed only if a record preceded it, and a host's first record takes 3 s.

**Fix.** The registry records each change of what is owed; see [owed-service.md](../owed-service.md).

**Test.** `test_downtime_after_an_admission_is_recorded`, `UsageTest.DowntimeAfterAnAdmissionIsLostWithoutAnEarlierRecord`.
