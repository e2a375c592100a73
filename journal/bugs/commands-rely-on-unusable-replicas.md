# `drain`, `restart` and `recover` relied on replicas that cannot commit

**Found by** an independent model tester.

**Missing invariant.** A command counts a replica toward a quorum only if it can store entries and is meant to stay.

| Symptom | Cause | Fix |
|---|---|---|
| `recover` always timed out while one replica had a full disk | It was one of the exact majority, but a vote needs a stored term | Replicas that can write come first. The risk message names a newer log on a failing disk |
| `drain` of a hung replica succeeded while another was drained | A silent target skipped the quorum check, which is right only for `restart` | The check applies whenever another replica is drained |
| `restart` stopped a replica while another's syncs took 60 s, and nothing committed | Only failed writes counted | A replica reports `disk_stalled` once a write has lasted 2 s |

Another model tester showed that `drain` polled until the next slow write began, and that `recover` chose a stalled replica. A write that closely follows a slow one
now counts as stalled from its start, and `recover` prefers an equal log on another disk.

**Limit.** A stalled disk without a write in progress cannot be seen.

**Tests.** `tests/end_to_end/test_quorum_checks.py`.
