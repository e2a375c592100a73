# A paused launcher cut its machine off for everything but Raft

**Found by** an independent model tester, who paused only the launcher beside the registry's leader. That leader moved a healthy customer host onto its own machine, 22 of 30 new minimums
were still `requesting` after 22 s, and the region reached term 104.

**Cause.** All datagrams between machines pass the launcher's forwarder, except those between replicas. The machine's replicas so kept and won terms, although they reached no other node.

**Missing rule.** A replica takes part in its group only while its machine can send to the others.

**Fix.** A replica probes its forwarder through a loopback. After 500 ms and five probes without any answer, it sends nothing to replicas on other machines. A late answer counts, so a backlog causes no election.
In the same test all 30 are admitted, the host stays, and the term is 4.

**Rejected.** Nodes could send directly instead, which would keep the machine's satellites in service. But splits and `apply` count a silent launcher with bundles as a
[stopped machine](paused-launcher-misses-split.md), and would then have to wait for every machine that is down.

**Cost.** Up to 20 loopback probes per second and replica. A paused launcher costs its groups one vote.

**Tests.** `TransportTest.ReplicaIsSilentWhileItsForwarderIsStopped`, `test_paused_launcher.py`.
