# `up` exits while the disk is full (open)

**Found by** independent model testers. `up` exits with an error and loses nothing. The operator, or systemd every 2 s, must repeat it once there is space.

**Cause.** A start writes the nodes' network and key files. It first deletes the history that has expired.

**Not fixed.** No region could elect a leader on that disk either, because a vote needs a synced term. What is missing is that the launcher waits for space by itself; this was not attempted.

**Test.** `test_up_continues_once_the_disk_has_space` in `tests/end_to_end/known_issues/test_open_launcher_issues.py` is an expected failure.
