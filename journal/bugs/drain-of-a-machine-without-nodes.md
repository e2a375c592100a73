# `drain host:NAME` failed on a machine without nodes

**Found by** an independent model tester. The documented step before `down` exited with 2 on a joined machine that had no replica.

**Cause.** Every empty selection counted as a mistyped selector.

**Fix.** The name of an existing host is valid whatever runs there. `drain`, `restart`, `replace` and `fault heal` then report "no node".

**Test.** `test_drain_of_a_machine_without_nodes_succeeds`.
