# `backup` failed if a directory vanished

**Found by** a model that read the code. `recover` or the operator can remove a stopped replica's directory between two listings of `backup`.

**Cause.** Listing the files of that directory threw.

**Missing invariant.** A change between two listings repeats the attempt.

**Fix.** The directory counts as empty, so the listings differ and `visit_consistent_files` tries again.

**Cost.** None.

**Test.** `DiskTest.ConsistentFilesOmitADirectoryThatVanishesAfterItIsListed`.
