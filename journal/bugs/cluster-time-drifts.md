# Cluster time drifted from the terminals' time

Found by an independent model tester: once every gateway and controller had corrected its clock, cluster time moved by 0.2 ms per minute.

**Cause.** A corrected clock followed its peers' midpoints permanently, so their bias accumulated. Terminal hosts were never asked again.

**Missing invariant.** An offset changes only on evidence, and cluster time is anchored to the terminal hosts.

**Fix.** A clock follows midpoints only for 96 responses after a majority has excluded its offset. Access nodes report a proven
difference from their hosts to the gateways. Each clock moves toward the hosts only within its peers' bounds, so one wrong report
cannot split the cluster's time.

**Failed attempt.** At the usual sampling rate, old samples held the correction to 0.2 ms per second. Clocks now sample at the urgent
rate while drift is reported, which is the fix's only cost.

**Tests.** `ClusterTimeTest.BiasedMidpointsDoNotAccumulate` and `ClusterDriftTest`.
