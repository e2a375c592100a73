# A failed write left a move half done, or cut a machine off

Found by an independent model tester. After one failed write of `network.bin` or a credential, the new replicas never started. While the access node
machine could not write, moves replaced every controller that it knew, and requests got no answer.

**Cause.** The launcher took a change in its own memory as applied. Leaders replaced members without regard to other machines.

**Missing invariant.** A change counts as applied once the nodes have loaded it, and no running machine is ignorant of a member that can lead.

**Fix.** A change stays pending until it is confirmed. Each launcher tells its controllers which replacements may start, and names none while a running
machine lags. A retired machine without access nodes is exempt, so that a failed disk does not block its own retirement.

**Tests.** `test_move_waits_for_a_machine_that_cannot_write_and_then_continues`.

**Cost.** One running machine with a full disk delays all moves until it has space or is stopped. The command names it.
