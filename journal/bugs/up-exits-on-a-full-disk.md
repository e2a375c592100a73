# `up` exited while the disk was full

**Found by** independent model testers. `up` exited with an error, and had to be repeated once there was space.

**Cause.** A start writes the nodes' network and key files, and any failure ended it.

**Missing invariant.** A full disk recovers once space is freed.

**Fix.** A start that fails for lack of space or quota is repeated every 2 s. It reopens the directory each time, because the term bound after a restore and the clock
checks depend on the time of the start. Meanwhile it holds `start.lock`, by which `down` finds and ends it.

**Limit.** Nothing serves while it waits. No region could elect a leader on that disk either, because a vote needs a synced term. `up` still exits if it cannot create
the state directory or the empty lock file.

**Tests.** `test_up_continues_once_the_disk_has_space` and `test_down_ends_an_up_that_waits_for_disk_space` in `tests/end_to_end/test_full_disk.py`.
