# A message from another launcher could stop a node or the launchers' channel

**Found by** a model that audited the exceptions which a peer can reach. It needs the cluster's key, and was not seen between real launchers.

**Cause.** A node cast itself to the role that a query implied. `HostChannel` did not receive again after a handler had thrown.

**Missing invariant.** No single message stops a node or a launcher's input.

**Fix.** A query for another role gets an empty answer, and the launcher drops one for an unknown population. `HostChannel` receives again before it rethrows.

**Cost.** None.

**Test.** `tests/end_to_end/test_node_queries.py` and `HostBundlingTest.LauncherKeepsReceivingAfterAHandlerThrows`. The unknown population has none.
