# An outside host's key was in logs and backups

**Found by** the project's own records.

**How it showed.** The registry's log, the terminal hosts' logs and every backup had the key that runs an outside host's terminals.

**Cause.** The key was symmetric, and a field of a customer's row.

| Option | Result |
|---|---|
| Seal it with the run key | A cluster without `--host` has no lasting run key, and each rotation would have to seal every enrolment again. Not built |
| Derive it from the token key | A backup has that in clear. Not built |
| Store only the program's public key | Chosen |

**Fix.** An enrolment of version 2 has an X25519 private key. Each relay process draws its own key pair and states the public key in its hello, and both ends derive the key of all other datagrams.
Only hellos are sealed with the stored key. A relay of an earlier release uses that for everything, and a new program follows it, so a rolling upgrade keeps the connection.

**Tests.** `test_cluster_and_its_backup_lack_the_key_of_an_outside_host`, `OutsideRelayTest.StoredKeyRunsNoTerminal` and `EnrolmentWithASharedKeyStillConnects`.

**Cost.** A program must be rebuilt to read a new enrolment. An enrolment of version 1 keeps working, and its key stays valid and stored until it is renewed.

**What remains.** The cluster proves itself only by knowing the public key. Whoever has a backup and can intercept the program's datagrams can therefore pose as its relay, but cannot run its terminals or read a session with the real relay.
