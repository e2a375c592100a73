# Overload sustained itself through elections and searches

**Found by** the project's own records: 20 million users collapsed twice with controllers beside gateways. `benchmarks/overload` shows it on one CPU, with 286 leaderships of ten regions and 6% of the users admitted.

**Cause.** Timeouts were fixed, so a late leader was deposed, and a late gateway caused switches, Hellos, handovers and copies to all replicas. Raft shared its output and the bundle forwarders with refusals,
and queues were bounded only by count. The missing rule: a node that is measurably late has not failed, and the work that has no bound goes last and expires.

**Fix.** See [control-overload.md](../control-overload.md).

**Tests.** `OverloadTest` for Raft, `OverloadMonitorTest`, `InputClassTest`, `GatewayTest.DropsUplinksFirstAndAnnouncesARecurringDelay`, the two `GatewayPathTest`s of overloaded peers,
`TransportTest.OnlyMessagesBetweenReplicasBypassTheForwarder` and `BundleForwarder.DiscardsOnlyBulkDatagramsThatWaitedForIt`.

**Cost.** During an overload and for about 3 s after it, a failover takes up to 0.6 s longer, plus the wider spacing of the ranks. The failure of an overloaded gateway is noticed 0.4 s later. Raft's datagrams between machines are no longer bundled.
