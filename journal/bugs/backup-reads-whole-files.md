# `backup` and `restore` read each file into memory

**Found by** an independent model tester, by reading. Service records of 400 days can have gigabytes, and `backup` held those of all machines at once.

**Fix.** Files are copied and hashed in parts of at most 1 MiB, or of one remote request. The digests are unchanged.

**Test.** `test_memory_of_backup_and_restore_is_independent_of_file_sizes`.
