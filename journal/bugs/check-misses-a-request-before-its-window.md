# `check` reported a `lost_admission` for a change that the customer had asked for

**Found by** an independent model tester. A customer lowered its minimum 0.4 s before its host's machine crashed, and every later window counted a violation.

**Cause.** A window reads whole segments. It had a standby's old acknowledgement and the restarted host's new one, but not the segment between them, which had the request.

**Fix.** Lower terms that precede the window, under a new sequence number without a recorded request, count as `unrecorded_users`. This counts less than before. Within a window, and under a known sequence number, they stay a violation.

**Test.** `WindowBoundaryTest.LowerTermsBeforeTheWindowCanHaveAnUnrecordedRequest`.
