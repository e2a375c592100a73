# After `recover --registry`, the outage of replaced machines was unknown

**Found by** an independent model tester. Two of three machines were lost for 75 s and replaced. Their customers had an availability of 0.99 instead of 0.36.

**Cause.** An inferred downtime started no earlier than the registry's last `RECOVERY` record. Only `restore` loses service records, but `recover` writes that record too, and the registry cannot tell the two apart.

**Missing invariant.** Time is unknown only if its records can have been lost.

**Fix.** A launcher that starts from a backup writes a `RESTORE` record, and only that limits a downtime. Downtimes that earlier releases stored lack `has_restore_records`, and keep the earlier rule.

**Test.** `UsageTest.RecoveryWithoutARestoreKeepsTheOutageOfAReplacedMachine`, `test_service_after_a_restored_backup_is_no_outage`. The case that showed it now gives 0.39, against 0.36 if the machines return with their disks.

**Limit.** If one machine is restored from a backup while another is lost, the other's downtime until then is unknown, although a survivor can have its records.
