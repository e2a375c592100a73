# `replace` on two machines erased a majority of logs

**Found by** an independent model tester. Two commands, each for one healthy replica of the registry, both passed their quorum check. The registry then waited "for disks to be restored".

**Cause.** The operation lock belongs to a machine. Each command counted the other's target as a voter between its check and its restart.

**Missing invariant.** No command relies on a replica that another may stop.

| Option | Outcome |
|---|---|
| A lock in the registry | Rejected: `replace` is how an operator repairs the registry |
| A permit in the group's log | Not built. A group without a leader could not restart a member, and a permit does not stop a delayed request |
| Take the operation locks of all of the group's machines | Rejected. Two commands hold one lock each and refuse each other, any long `apply` blocks a repair, and a forwarded restart can outlive the leases |
| Count no drained replica | Rejected. It refuses a restart beside an operator's drain, which is safe and documented |
| **Each member reports an intent to restart it** | Chosen |

**Fix.** A command first stores a `RestartIntent` in the launcher of its targets, and then reads the group. A replica with an intent counts neither as a voter nor as a log, for `drain` too. Of two commands, at least one sees the other.
It withdraws its intent, and tries again after a random delay. The launcher restarts a replica only while the intent lasts, so a command that was paused after its check has no effect. The intent ends when the replica votes again, or after 15 s.

The decision is still the command's, from what the members report; the Raft protocol is unchanged. A launcher of an earlier version stores no intent.

**Test.** `test_concurrent_replacements_keep_a_majority_of_logs`.

**Cost.** Two more requests per restart. After an interrupted command, others can wait for up to 15 s.
