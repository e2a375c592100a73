# `apply` lowered the summed access node counters

**Found by** an independent model tester. After a restart of satellites, an `apply` lowered `access_node_transport_sent_total` from 4,815 to 2,398.

**Cause.** The aggregator belonged to one version of the deployment, and indexed nodes by their position in that version's list. The missing
invariant is that a counter lives as long as the launcher.

**Fix.** `LauncherStatistics` holds the aggregator, which indexes by node identifier.

**Test.** `test_apply_keeps_summed_counters`.
