# An older directory overrode the ledgers

**Found by** an independent model tester. Customers that had been released and admitted in another region lost their ranks. After 2,500 changes of
terms, a terminal's requests were ignored and its deletion leaked the admission.

**Cause.** A restarted host repeated its stored requests at once, with sequence numbers that it only guessed to be higher, and never read the
entries of terminals that it had. The missing invariant is that an outdated terminal adopts the ledgers' state before it writes to them.

**Fix.** Requests and releases are deferred until the terminal's copy is compared. A second scan reads the entries of outdated terminals, which
adopt their region and sequence number. Reports are not deferred, because service would then depend on the region of the copy.

**Cost.** After a host's restart, an unanswered request or release waits for a leader in the region of its copy.

**Tests.** `OlderDiskTest`.
