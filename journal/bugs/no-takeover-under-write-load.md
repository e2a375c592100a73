# No standby took over under 10,000 writes per second

**Found by** an independent model tester. At 20 to 80 ms, the minimums of a killed machine were unserved for 38 s, until the load ended.

**Cause.** A standby is ready only after a complete page from the present leader. It read fewer rows per second than the registry accepted.

**Fix.** Larger pages, and writers wait for the backlog of each running instance. See [host-feed.md](../host-feed.md), which also has the measurements.

**Test.** `HostFeedTest.StandbyTakesOverUnderSaturatingWriters`.

**Cost.** A slow instance, even a standby, slows down the changes of its host's customers.
