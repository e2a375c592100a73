# A backup had the key that operates every machine

**Found by** a model's reading of this journal: [overlapping-key-rotations](overlapping-key-rotations.md) had put the run key into `previous.keys`, and so into each backup, while the manual said that a backup has no key file.

**Missing rule.** A backup without the key file gives no access to the cluster.

**Fix.** `backup` encrypts each machine's run keys once under every machine's keys, with libsodium's `crypto_secretbox`. Any of those key files opens all at the next `up`. With a later key file, that key replaces them,
and the stored token keys expire through the usual rotation.

**Wrong at first.** Each ring was sealed under its own keys. A second model tester backed up between two machines' `rotate-keys`: the new key file opened one ring and replaced the others' keys, and no leader was elected.
Separate backups of stopped machines can still differ in that way, and then need the old key file.

**Rejected.** Omitting the run keys: a machine that joins from a backup during a rotation needs the old one.

**Cost.** `previous.keys` has version 3 in a backup, which older programs refuse. `before-upgrade/` stays as it was, since the earlier program must load it. A machine that is restored during a rotation that began after its backup needs the old key file.
Earlier backups still have the key; `rotate-keys` makes it worthless. Token keys stay readable, but are of use only with a node's keys.

**Tests.** `KeyRingTest.SealedRingOpensWithEachOfItsKeysAndRevealsNone`, `test_backup_restores_all_machines_after_most_replicas_moved`.
