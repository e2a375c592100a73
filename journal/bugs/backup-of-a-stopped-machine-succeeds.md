# `backup` on a stopped machine succeeded with a minority

**Found by** an independent model tester. Two of three machines kept confirming changes. `backup` on the third exited with 0, and the restored cluster lacked 10 of 20 customers.

**Cause.** The command tested the majorities before it added the other machines to `omitted_hosts`. Its test expected that.

**Missing rule.** `backup` exits with 0 only if it has every confirmed change.

**Fix.** The test comes last. A stopped machine cannot know whether the others run, so it exits with 3 even if all are stopped. Its files are complete, and the message says to back up each machine then.

**Cost.** A script that backs up each stopped machine must accept status 3.

**Test.** `test_backup_names_the_machines_that_it_lacks`.
