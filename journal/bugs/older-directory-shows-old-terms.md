# A terminal from an older directory showed its old terms

**Found by** an independent model tester. After the recovery, 20 of 20 terminals outside coverage showed the directory's terms with `change_pending`,
although the ledger had committed the change. Covered ones did so for 0.3 s.

**Cause.** A terminal kept its stored admission if its sequence number exceeded that of the ledger's entry. Every restart raises that number above all earlier ones.
The missing invariant is that only the number of an acknowledgement shows the age of terms.

**Fix.** A rebuilt terminal adopts an entry with other terms, unless its stored token is at least as new.

**Cost.** Such a terminal has no token until the answer to its repeated request, like one from a lost directory.

**Test.** `OlderDiskTest.AnUncoveredTerminalGetsTheTermsOfItsLedger`.
