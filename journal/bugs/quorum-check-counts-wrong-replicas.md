# `drain` and `restart` counted the wrong replicas

Found by an independent model tester. `drain` of two of three replicas exited with 0, and stopping them ended all admissions. `restart 'controller:*'` refused to
start a hung replica while another was down or hung.

**Cause.** The check judged each replica alone, so two drained ones counted as each other's voters. It also took a hung process for a voter that the restart would remove.

**Missing invariant.** After `drain`, the quorum survives the loss of all drained replicas. Restarting a replica that does not answer costs no vote.

**Fix.** `drain` counts only undrained voters, on any machine. `restart` still counts drained ones, because it returns each replica before it takes the next.

**Tests.** `test_drain_does_not_rely_on_drained_replicas`, `test_restart_starts_a_hung_replica_while_another_is_down`.
