# A minimum that a ledger had lost got a later rank

**Found in** the project's own records, as what remained of [an earlier bug](recovered-ledger-reverts-terms.md). After a region went back to an older log, the registry sent a confirmed admission or higher minimum again, and the region ranked it as new.

**Cause.** The repeated request did not state the rank that the first decision had given.

**Fix.** It has the admission epoch of the token in the customer's row, and the region's decision keeps that.

**Tests.** `OlderDiskTest.MinimumsThatALedgerHasLostKeepTheirRanks`, and `test_older_ledger.py`, which was an expected failure.

**Cost.** None.

**What remains.** The request still needs a hold, so it is refused if its capacity was sold between the rollback and the audit. Granting it then would oversell the area.
