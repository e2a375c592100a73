# One machine's name, port or clock blocked all layout changes

Found by an independent model tester. A lost machine whose name no longer resolved could not be retired, and no machine could start. An occupied
port blocked a launcher even after that replica was removed. A join with a clock one day ahead blocked changes for a day.

**Cause.** Launchers resolved and bound for hosts and replicas that were gone, and the joining machine stamped its own change.

**Missing invariant.** Retiring a machine removes every dependence on it, and a change has the time of a machine of the cluster.

**Fix.** A retired host may be unresolvable, a removed replica gets no socket, and the launcher that receives a join stamps it.

**Tests.** `test_occupied_port_of_a_removed_replica_blocks_no_split`, `test_retired_host_needs_no_address`, `test_join_with_a_fast_clock_blocks_no_change`.
