# The previous release opened a directory with terminal copies

Found by an independent model tester. Commit 918e892 served from a directory of the current program, and changed terminals without raising their revisions.
After the next upgrade and a loss of the hosts' logs, the outdated copies undid a move and revived a deleted terminal.

**Cause.** The copies are new protobuf fields, which the old program ignores, and no version had been raised for them.

**Fix.** The state version is 4. Every `up` stores it before a node starts.

**Test.** `test_state_directory_of_version_1_opens` checks the stored version. The refusal by 918e892 was checked with that program.
