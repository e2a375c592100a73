# One log file that returns EIO keeps its node from starting

**Found by** an independent model tester. After `down` and `up`, one such `raft.log` of three left its region without a leader, because that election needs all members. One of a terminal host's two copies
stopped that host and `backup`. Random bytes in the same file did no harm.

**Cause.** A node exits at any read error, before the code that handles damage.

**Undone attempt** (b6b1845, 8ecee56). After five failed reads in 2 s, the node treated the file as damaged, and kept it as a hard link. But a read error can end, and a node cannot tell whether the file is its newest.
Two further model testers lost data that the earlier program kept:

| Trigger | Result | Second attempt |
|---|---|---|
| Most Raft logs return EIO for 8 s during `up` | They were replaced by empty ones | Restore the link if the new log has no entry. A link from a much earlier error then rolled a ledger back from term 11 to 9 |
| `backup` after that | Status 0 without a ledger | None |
| The newest terminal log returns EIO beside an older copy | 6 of 10 confirmed terminals disappeared | Refuse if it is longer. After a compaction it is shorter |
| `backup` of such a host | Status 0 with a damaged copy | Decode that copy. A valid older one was still accepted |

A node that refuses to start loses nothing, so both commits were undone.

**Open.** `known_issues/test_unreadable_logs.py`. An operator who knows that the error lasts can move the file away.
