# A cut-off replica counted as a spare voter

**Found by** an independent model tester. No alert fired during a 90 s cut of one of three replicas, and the next failure lost the quorum.

**Cause.** The alert summed `controller_voting`, which a replica keeps while it reaches nobody or its syncs hang. The missing invariant is
that a spare voter is one with which the leader could commit.

**Fix.** The leader reports `has_spare_voter`: a majority remains without any one member, among the voters that answer and have synced
the entries of 1 to 2 s ago. The alert fires unless some replica reports it, so it also covers one-way cuts and unscraped machines.
`has_leader` on the followers would have missed both a one-way cut and a slow disk.

**Cost.** A hung disk shows only once the group has written an entry.

**Tests.** `SpareVoterTest`, `test_isolated_replica_is_no_spare_voter`, monitoring/alerts_test.yml.
