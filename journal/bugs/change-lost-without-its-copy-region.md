# A change was lost if the region of its copy committed nothing

**Found by** an independent model tester. With that region's quorum paused, or with syncs of 2.5 s, the API confirmed a change after 1.6 s. The loss of the host's machine then lost it.

**Missing invariant.** While any region commits, a confirmed change exists on more than one machine.

**Fix.** Once the region of a copy is overdue, the host also sends the copy to a *fallback region*: the one that answered last and is not overdue. Either commit confirms
the change. The first region still gets the copy when it returns. Without a fallback region, a change waits up to 6 s while the first region has a leader.

A recovery already read every region. It now takes the newest copy of any, and verifies a terminal only once no answering region can have a newer one.

**Cost.** During an outage, the first change takes 1.6 s and a commit, and later ones a commit instead of no time. The tests allow 3 s and 1 s, and allowed 2 s and 50 ms.
A restarted host waits up to 1.5 s for a silent region that has none of its first copies.
Fallback copies are never removed, and lengthen later scans of their region.

**What remains.**

- *No region commits.* Then no second machine stores anything, and the API must either confirm or refuse. Requests, moves and releases are promised to work without a quorum,
  so it confirms. `known_issues/test_unreplicated_changes.py` shows that loss. Writing to single replicas would not help there either, because all are paused.
- *The fallback region is down at the recovery, and the first region never got the copy.* The host then shows the older settings until the fallback region
  returns. Waiting instead would let any region's outage stop every restarted host: a write that needs
  either of two regions, and a read that needs only one, cannot always meet. [Changes in that time are merged](change-overrides-a-fallback-copy.md).

**Tests.** `FallbackCopyTest` and `CopyOutageTest.ChangeWaitsForSlowDisks`.
