# A recovery skipped a release, and left the admission in the old region

**Found by** an independent model tester. Terminals released, moved to another region and requested again, and their host restarted from older logs before the release
was committed. 13 and 17 of 20 stayed in the old region for good, whose neighbour did not count their minimums.

**Cause.** A copy has only the last request. The terminal sent it as a change of the ended admission, and as a stationary terminal it started no transfer.
The missing invariant is that a recovery repeats every confirmed release that no ledger has.

**Fix.** The copy of a request that waits for a release has that release's sequence number. If the ledger's entry is older, the rebuilt terminal releases before it requests.
Inferring the release from a stationary terminal outside its entry's tile was rejected, because an unconfirmed move looks the same.

**Test.** `OlderDiskTest.AReleaseThatTheLedgerLacksPrecedesTheNextRequest`.
