# Small hosts of a large cluster ignored an overload

**Found by** a small relative of a full-size run, `many_hosts_overload_access_nodes`: 13 hosts kept admitting while maps were 100 ms late.

**Cause.** A host with at most 4,800 users ignored all delays, and these had 4,623 each. Each also started with a whole window.

**Fix.** The exemption depends on the users of the cluster, and hosts with fewer than 50,000 users share the initial window.

**Tests.** `SmallClusterTest.HostOfTheSameSizeInALargeCluster*`. The scenario failed every seed, and **still fails** about half, so it stays a known failure. In the traced one, the 300 unthrottled users of all hosts overload the nodes before any window applies.

**Cost.** A cluster of over 4,800 users on small hosts can now refuse newcomers on a busy machine.
