# A slow replica of an idle region counted as a spare voter

**Found by** an independent model tester. With syncs of 5 s and one request every 20 s, `SkyleaseRegionLosesQuorumOnNextFailure` never fired.

**Cause.** The leader counted a replica again once it had caught up, which reset the alert's minute. The missing invariant is that only a timely sync
shows that a slow disk has recovered.

**Fix.** `Leader::check_syncs` keeps a member's result until a later entry becomes due. If a slow member has caught up in an idle group, the leader appends
an empty entry, so that a repair ends the alert without any request.

**Failed attempt.** Probing at once also when most members are slow failed `CommitTimeoutTest.RefusalAppendsNoLogEntry`, and would queue every request
behind a probe's sync. Such a group probes only after 30 s without an entry.

**Cost.** An idle group with a slow member writes one empty entry per sync of that member, at most one a second. A disk that becomes slow in an idle group
still shows only at the next entry.

**Tests.** `SpareVoterTest.SlowSyncsInAnIdleGroupCountOnlyAfterTheRepair`, `AnIdleGroupNoticesTheRepairOfMostDisks`.
