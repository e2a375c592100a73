# Backups and key rotation

## A consistent backup

Copying logs one after another can catch a transfer after its last step in the old region and before its commit in the new one.
The user is then in no ledger.

| Option | Result |
|---|---|
| Pause all writers | Not built: a backup must not cost an epoch |
| Make all terminals request again after a restore | Used only across machines, because an acknowledged user can be refused |
| Open all files, then list their sizes until two listings agree | Chosen. Files only grow or are replaced, so this equals a crash, which is already tested |

It took 0.1 s and 5.3 MB for 20,000 users. A restore starts every replica from an old disk, and no process remembers
the later terms. Replicas therefore raise their term to the number of microseconds since time 0, as `recover` does. That
number is taken at the first `up`, not at `restore`, because the original can run in between.

## Rotating keys

A switch at an agreed epoch would isolate any machine on which the command was forgotten. Instead, each launcher states in its
messages which key its nodes accept and sign with, and takes the next step when all have taken the last. A forgotten or
stopped machine only delays the rotation. With 1,346 processes on a machine with a load average near 60, it took 12.8 s.

Dropping the old token key at once would void the tokens that let terminals restore their minimums without a controller. It stays
for one token lifetime. A forged token is useless without a terminal host's new pair key.

## The resulting design

### Backups

Files have mode 0600, and `restore` verifies their digests in `backup.json`. Run by root, it gives the files to the owner of the directory, or for a new one of the backup. `backup` omits a replica whose disk is unreadable
if a majority of its group has intact logs. A stopped machine saves only itself. Backups of single machines are restored each on its own machine; the newest network and layout of all apply, and a replica that moved between them
gets the log of its predecessor. Terms and grant versions then exceed all that the lost cluster used, provided that the wall clock is correct. `up` refuses while the original runs on the same machine.

### Steps of a rotation

Pair keys are derived with keyed BLAKE2b. With `--host`, the run key depends on the key file, the start time, the base port, the policy and the scenario, so a datagram is valid in one run only.
All nodes first accept the new keys, then sign with them, then drop the old ones. Another rotation can begin at any step. A repetition within 30 minutes changes nothing; later, an unchanged key file is an error.
`up` with a new key file begins the rotation on that machine, and finds the keys in use in `cluster/previous.keys`. A launcher gives its keys in use to any holder of its newest key file.
A process counts its nonces up from a random value, so no restart, restore or wrong clock repeats one.
