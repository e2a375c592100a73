# A damaged newest terminal log lost to an old copy

**Found by** two independent model testers. With one copy reverted and an early byte of the other inverted, the host started silently from the old copy.
With one copy missing and a bit of the other's last record flipped, it dropped that record. Both lost confirmed terminals.

**Cause.** A copy was ranked by the revision before its damage, and any invalid last record counted as an interrupted append.

**Missing invariant.** If a damaged copy may hold newer data than every intact one, the host recovers it or refuses to start.

**Fix.** The reader resynchronises after damage and takes each record from either copy, so the first case is recovered whole. It refuses if a record between the
snapshot and the newest is valid nowhere, or if an unreadable tail has no counterpart in the other copy. An invalid last record is an interrupted append only if it is short,
or has zeros in place of its end or of a sector.

The first version refused a torn append whose *first* sector was lost, and garbage after the last record, even beside an intact copy. A second tester found
that on real processes. Both now count as interrupted appends (`AppendThatLostItsFirstSectorOrLeftGarbageIsIgnored`).
A third tester then lost 4 of 20 terminals with such garbage in the only copy, so it is ignored only if the other copy reaches the last valid record
(`OverwrittenLastRecordIsDamageUnlessTheOtherCopyReachesIt`).

**What no reader can know.** A copy that is truncated, or whose last records are overwritten without a trace, looks like an old or a missing one. If the other copy is old too, both are lost.

**Cost.** A copy that is both older and unreadable in its only record cannot be ordered, so the host refuses although the other copy is complete. Removing the named file resolves that.

**Test.** `TerminalStoreTest.DamagedByteLosesNothingBesideACopyOfAnyAge` inverts every byte of six versions of a log, beside each earlier version.
