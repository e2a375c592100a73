# A failed snapshot kept a full disk full

**Found by** an independent model reviewer. The temporary file of a failed replacement took all freed space, and the host encoded all its users again in every epoch.

**Missing invariant.** A failed write leaves nothing behind, and its repetition has a bounded cost.

**Fix.** `DiskWriter` unlinks the temporary file. A failed snapshot is repeated after 500 ms.

**Cost.** While the disk is full, and once after it has space again, a request waits up to 500 ms instead of 100 ms.

**Tests.** `DiskTest.FailedReplacementLeavesNoTemporaryFile`, `TerminalStoreTest.ReportsAFailedWriteAndRepairsTheLog`.
