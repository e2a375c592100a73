# `restart` exited with 2 after it had restarted nodes

**Found by** an independent model tester, with `restart '*'` on two machines at once. Each restarted its own nodes, and then met the other's lock.

**Cause.** Every `InputError` gave status 2, which means that nothing has changed. A refused drain of a gateway after the replicas' restarts did the same.

**Fix.** Once a command has restarted a node on any machine, an error gives status 3.

**Test.** `test_one_command_maintains_the_nodes_of_all_machines`.
