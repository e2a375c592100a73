# One host that could not write made every creation fail

**Found by** an independent model tester. While one of two customer hosts could not write, 20 of 20 creations got 503. After the repair, all 20 were admitted.

**Cause.** The API picks the host with the fewest issued identifiers, and that count never rose. The host created each terminal in memory before its write failed.

**Missing invariant.** A host that knows that it cannot store a terminal creates none.

**Fix.** From a failed snapshot until a write succeeds, a host answers creations with `is_disk_failing`, and the API tries the next host. Only the creations that
meet the first failure get 503, and can still take effect.

A second independent model tester showed that named creations still failed, because every look-up of a name waited for all earlier changes of each host. It now waits
only if an unsaved change has given or released that name.

**Tests.** `TerminalStoreTest.CreatesNoTerminalWhileWritesFail` and `OnlyAnUnsavedReleaseOfANameDelaysItsLookUp`.
