# A partial cut stopped all changes on one machine

**Found by** an independent model tester, who cut only the path between the registry leader's machine and one other. The project's own records noted that the registry's replicas had no detour either.

**Cause.** Only a region's leader could reach the registry through one of its followers.

**Fix.** The same detours now carry:

| Traffic | A detour starts |
|---|---|
| API agent or terminal host to the registry | After 1 s without a leader, to each silent replica |
| API agent to a terminal host | After a failed query and 5 s without any datagram, through the replicas in turn |
| Raft messages between the registry's replicas | After 1 s without a leader, through the others in turn |

Each lasts until the direct path works in both directions. Instance 0 does not take its host back while it needs a detour, since it then also lacks the access nodes of the leader's machine.

**What failed.** At first, an agent took a detour after any failed query. An overloaded host then sent each reply twice, and `OverloadedHostTest` showed its polls 3.8 s apart instead of 2.6 s.

**Tests.** `PartialCutTest`, `test_changes_commit_during_a_partial_cut`.

**Cost.** Datagrams are sent twice during a detour, and for 1.5 s after an outage of over 1 s. A replica of an earlier release does not relay them, and counts them as malformed.

**What remains.** For about 7 s after such a cut, reads of a host are answered by the registry, and `/grants` fails. The radio takes no detour.
