# `backup` succeeded although most logs of a group were corrupt

**Found by** an independent model tester. Two of the registry's three logs had a flipped byte. `backup` exited with 0, and the restored registry had no leader and lacked ten confirmed customers.

**Cause.** Majorities were counted only for groups with a replica that could not be read, or on a silent machine.

**Missing rule.** Every group that has started needs a majority of intact logs in the backup, however the others were lost.

**Fix.** Each log is decoded once, and a group without a majority makes the command exit with 3. The backup is kept, because it may be the best there is.

**Test.** `test_backup_reports_a_majority_of_corrupt_logs`.
