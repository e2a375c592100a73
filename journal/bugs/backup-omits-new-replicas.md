# A backup during a split or move omitted the new replicas

**Found by** an independent model tester, who froze the output disk for 3 s while a split started. `backup` and `restore` exited with 0, and the new region never had a leader.

**Cause.** The directories were listed once, before the output directory was synced. Only the files in them were captured at one instant.

**Missing invariant.** The set of directories belongs to the same instant as their files.

**Fix.** Every listing that `visit_consistent_files` compares now lists the directories too. The tester's case was repeated with stalls of 0.3 to 3 s for both a split and a move;
all 14 backups restored, including one that caught 4 of a split's 6 logs.

**Cost.** Two more directory scans per listing.

**Test.** `DiskTest.ConsistentFilesIncludeADirectoryThatAppearsMeanwhile`.
