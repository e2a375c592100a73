# Key rotations separated machines or never ended

Found by an independent model tester. A second rotation discarded a key with which others already signed, or deadlocked with the first. A machine that
restarted with a new key file lost the keys in use. A join during a rotation failed, and a machine without nodes was left behind.

**Cause.** A launcher held at most two keys, compared only its peers' newest one, and had the key in use only in the key file.

**Missing invariant.** Every machine accepts every key with which another signs or can begin to sign.

**Fix.** The key ring is a stored set, and `rotate-keys` or `up` only adds to it. A key is dropped once every peer reports that it is neither its signing nor
its newest key. A report counts only in the response to a probe that was sent after the own newest key was published, so of two machines that decide
concurrently, one sees the other's key. Probes and gossip go out under both the signing and the newest key, which reaches a machine from an old backup.

**Tests.** `KeyRingTest.NoOrderOfRotationsAndRestartsSeparatesTwoMachines`, `test_host_rotation.py`.

**Cost.** `previous.keys` has version 2; version 1 is read. With `--host`, that file and so each backup now always hold the run key. `--policy` and
`--base-port` cannot change during a rotation. Keys never cross the network, so an empty directory cannot learn the previous token key.
