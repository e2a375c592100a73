# `recover --registry` removed the rest of a host's downtime from the records

**Found by** an independent model tester. A host without a standby was down for 30 s, and a recovery after 7 s discarded the customer's admission. The host resumed that admission, but the records had 7.3 s of outage and omitted the rest.

**Cause.** After a discarded change, the reader ended the minimum unless a service record covered the epoch of the recovery.

**Fix.** The records before and after that epoch decide, as for a terminal without changes. A minimum that the host resumes was owed throughout. Until the host returns, the time is unknown.

**Test.** `RecoveryDuringADowntimeKeepsTheMinimumThatTheHostResumes`.
