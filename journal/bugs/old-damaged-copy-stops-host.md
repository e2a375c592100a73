# An old, damaged log copy stopped a host

**Found by** an independent model tester. `terminals.log` was an older snapshot with one flipped bit. The host refused to start, and at first called the intact
`terminals.log.backup` damaged.

**Cause.** A damaged snapshot had no valid revision, so it could be newer than the other copy. Trusting the revision of a damaged record was rejected, because the damage can be in that field.

**Missing invariant.** The age of a record survives damage to its contents.

**Fix.** A payload begins and ends with its revision and a checksum of that. A damaged end of a copy is ignored if one of its last record's stamps is intact, and no newer than
the other copy. The leading stamp counts only if no other record can follow. A newer damaged record is still refused.

**Cost.** 40 bytes per record. They are unknown fields to earlier programs, so the format version stays.

**What no reader can know.** A record whose stamps are both damaged, or that an earlier release wrote, cannot be ordered. The host then refuses, and names the file to remove.

**Tests.** `TerminalStoreTest.DamagedByteOfAnOlderSnapshotLosesNothing` and `test_damaged_log_copy.py`. `DamagedByteLosesNothingBesideACopyOfAnyAge` checks the refusals.
