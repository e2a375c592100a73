# Backups of several machines around a move or split restored no service

**Found by** an independent model tester, who ran `backup` on each machine in turn, with a split or move before the last one. After a split, the new region waited
"for disks to be restored". After a move, the region waited for the removed replica, or stayed at two voters.

**Cause.** Every machine adopts the newest layout, while the restored logs can precede it.

**Missing invariant.** Logs of any age lead to a working group under the newest layout.

**Fix.**

- A restored machine gives an empty log to each replica of a region that was split off after its backup (`create_restored_logs`). The region continues from its newest log,
  and its parent transfers the users again. `restore --replace-host` does not, because its logs are lost.
- A replica that is not voting replaces a removed member of its log's membership by the successor (`replace_removed_members`). It wins only with the votes of all members.
- A leader repeats the replacement of a removed member without its launcher's approval.
- A restored machine that learns of a removal while its nodes run keeps that replica until the successor votes, because the group can be electing a leader with it.

**Cost and limits.** If a majority of a region's replicas moved between the backups, the region waits for `recover`, because only removed replicas may have its last entries.
In a restored cluster, a moved replica stops about 1 s later.

Starting the removed replicas was considered and not tried. If every slot moved, the old and the new members could each elect a leader. And a late backup has no log of a removed replica, so a majority can be in no backup.

Two more designs were considered and not built. A successor could start from its predecessor's log, but that is on another machine or in no backup, and a successor that loses its disk later must not get it again.
The remaining member could lead alone, but its log can lack an entry that the other two had committed before the first backup. That is the loss that `recover` asks the operator to accept.

If the machines with the older backups start first, their group elects a leader and repeats the moves: 5 of 5 runs kept all 120 admissions without `recover`. The launchers do not enforce that order, because one cannot tell
whether the other old logs exist, and would have to wait for them indefinitely.

**Tests.** `tests/end_to_end/test_host_backups.py`. The limit is an expected failure in `known_issues/test_open_launcher_issues.py`.
