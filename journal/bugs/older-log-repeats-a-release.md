# An older host log repeated a committed release

**Found by** an independent model tester. A log was saved while a request waited for the release before it. After a restart from that log, the host released the later admission, and 10 of 10 terminals in a full area were refused.

**Cause.** The start of the waiting request raised no revision, so the recovery found the terminal current.

**Fix.** The host raises the revision and stores a copy when that request starts. The recovery then rebuilds the terminal from the ledger.

**Limit.** The acknowledgement does not wait for that copy, so the bug remains if the host stops before the copy commits.

**Test.** `OlderDiskTest.ACommittedReleaseBeforeAQueuedRequestIsNotRepeated`.
