# A briefly paused leader stepped down with its acknowledgements unread

**Found by** the project's own records: `unadopted_claim` when each new leader is paused for 0.4 s on a lossy relay. fcdbfdfd failed 6 of 7 runs of the small case.

**Cause.** Raft checked the quorum at the first event after the pause, before it had read the acknowledgements in its queue. On a lossy relay the followers had often not elected a successor yet,
so the leader's own step-down caused a failover that was not needed. This follows from the code; the change was measured only with the others of [control-overload.md](../control-overload.md).

**Fix.** A leader that has just stalled checks its quorum 200 ms later. It still yields to a higher term at once.

**Tests.** `regressions/leaders_pause_on_lossy_relay`, which then passed 34 of 34 runs, and `OverloadTest.TwoPausesOfAllMembersDoNotDelayAFailover`. Pauses of 0.38 s passed 5 of 5.

**Cost.** A leader that is paused and cut off at once steps down 200 ms later.

**Not fixed.** Pauses of 0.55 s do replace each leader, and 1 of 5 runs had one `unadopted_claim`: `known_failures/long_pauses_on_lossy_relay`.
