# A transferred user held twice its rate limit for seconds

- **Found by** an independent model tester.
- **Cause.** The old region kept planning the whole capped demand for 3 s after its redirect.
- **Fix.** For a user with a rate limit, the old leases end once the redirect and the new region's first plan can have taken effect, after 0.7 s. Its floors stay as claims until the terminal releases them.
- **Limit.** The grants still overlap for that handover, as at any change of links. If the new region's leader fails just then, best effort claims a share.
- **Test.** `AdmissionAnswerTest.TransferExceedsTheRateLimitOnlyDuringTheHandover`.
