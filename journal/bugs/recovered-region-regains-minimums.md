# A recovered region regains minimums whose capacity was sold again

**Found by** the project's own records, by reasoning. No test covered it.

**What a test shows.** An area was filled with minimums of 8 Mbit/s, which were deleted after a backup of their region, and then filled again with 54. After the rollback, the ledger had 52 deleted customers again.
The registry's audit released them within 1 s, and none of their terminals had a link at any sample. So the capacity is not delivered twice.
One of the 54 was refused when the ledger decided it again, and still was 24 s later; `recover` states that loss. Nothing releases a generated user that a ledger has regained.

**What stays open.** If the rollback undoes a transfer, two ledgers have the customer. The audit releases one only after the other has confirmed the row's generation. A higher minimum that waits for a signal is not sent, so both entries stay until the terminal has one, and the second one's capacity is not sold meanwhile.

Releasing the second entry at once was examined and not built. Both entries have the same sequence number, a scan can be outdated, and a release with the next number would also end the entry of a terminal that has since returned.

**Tests.** `ReconciliationTest.RegainedMinimumsInAResoldAreaGetNoLinkAndEnd` and `KnownIssueSecondEntryStaysWhileAHigherMinimumAwaitsASignal`.
