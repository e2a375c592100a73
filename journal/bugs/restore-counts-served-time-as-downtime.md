# After `restore --replace-host`, the time since the backup counted as an outage

**Found by** an independent model tester. A downtime of at most 6.5 s was recorded as 31.2 s of `platform_down`, which began at the backup.

**Causes.** The new directory kept the backup's last running time, which its launcher reported as the time of its stop.

An empty directory has a second cause. The downtime of a host with an empty disk starts at its last stored `UPTIME`, unless a restore has discarded the later ones. The reader looked for a `RECOVERY` only before the downtime's end, which is the start of the host's process. The restored registry writes that record after its election, and so later.

**Fix.** A replaced machine starts without a last running time, as one that joins does. A `DOWNTIME` states when the launcher wrote it. That needs the host's customers, and so a registry with a leader. Each `RECOVERY` until then counts, and the time since the backup is unknown.

**Tests.** `TimeSinceABackupIsUnknownIfAReplacedHostStartsBeforeTheRestoredRegistry` and `test_service_after_a_restored_backup_is_no_outage`.
