# A replica with a wrong clock led, and idle satellites kept one

Found by independent model testers. A replica that had restarted in isolation with a wrong wall clock was elected later, planned for
the wrong orbits and signed expired tokens. After a restart of all nodes 60 s ahead, idle satellites would have been silent for 20
minutes. `status` showed neither.

**Cause.** A replica checked its clock only once. An idle satellite slept as soon as it agreed with other restarted clocks. After
20 s, both could only slew.

**Missing invariant.** A node leads, signs or sleeps only with a confirmed clock, and corrects a refuted one in bounded time.

**Fix.** A replica plans and signs only while `is_confirmed()`, and otherwise ends its term. An access node stays awake until it is
confirmed. The first confirmation steps the clock, as does a majority that contradicts it for 3 s. `status` lists such nodes.

**Tests.** `ClusterTimeTest.NoReplicaLeadsUntilARunningClockConfirmsItsTime` and
`IdleSatellitesAdoptTheTimeOfTerminalHostsThatStartLate`. [The cost](unconfirmed-clock-grants-twice.md) is that of confirmation.
