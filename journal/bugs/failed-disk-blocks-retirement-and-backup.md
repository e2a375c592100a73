# A failed disk blocked `retire-host` and `backup`

**Found by** an independent model tester.

**Missing invariant.** Nothing depends on a disk that the operator has taken out of service.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `retire-host` never ended if the machine had a leader | Its launcher could not store the change, so the leader never learned of the replacement | A launcher that cannot apply its own retirement drains its replicas | `test_retirement_ends_if_the_machine_of_the_leader_cannot_write` |
| `backup` failed even after the replica had moved | It read the directories of removed replicas | It omits them | `test_backup_omits_the_disk_of_a_removed_replica` |
| `backup` failed while the disk of a current replica was unreadable | It needed every log | It omits that log if a majority of the region has intact ones, which hold every committed entry | `test_unreadable_replicas.py` |

**Limit.** On several machines, a backup relies on the other machines' replicas that are healthy at that time. If two disks of one region fail in turn, each only during its machine's backup, the restored region needs `recover`.
