# A rolling replacement lost the majority's logs

Found by an independent model tester. Two machines were replaced in turn with `drain`, `down` and `up`. The first one's disk was slow, so its replica
had not caught up when `drain` of the second returned. Two of three logs were then lost, after only successful commands.

**Cause.** `drain` of a controller waited only for another leader.

**Missing invariant.** A replica is drained only when its group has a quorum without it. `restart` and `replace` already checked that.

**Fix.** `drain` waits for the same condition.

**Cost.** `drain` of a follower times out while another replica of three is down, and names the quorum.

**Test.** `test_drain_waits_while_the_quorum_needs_the_replica`.

**Later.** `drain` skipped this check for a replica whose process was dead, so two of three could be drained: `test_drain_of_a_killed_replica_does_not_rely_on_drained_replicas`.
