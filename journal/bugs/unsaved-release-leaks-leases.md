# A release leaks its leases while the host's disk hangs

**Found by** an independent model tester. With the file system frozen for 25 s, a release got 503. The terminal dropped its links at once, but the leader
kept granting it units until the disk recovered, and `check` reported `leaked_lease`.

**Cause.** A terminal acts on a release at once, but sends it only once it is saved.

**Open.** No fix was tried. If the release left unsaved, a crash would restore an admission that the ledger has ended, and the terminal would lose its rank without a
confirmed release. The alternative is to keep the terminal admitted until the release is saved, which reorders it with every later command.

**Test.** `known_issues/test_unsent_requests.py`, which is expected to fail.
