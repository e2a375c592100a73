# A customer's entry into a cell was forgotten

**Found by** an independent model tester. 40 customers entered a full cell. With a crash of their host 40 residents were suspended, and with further moves 3 to 7.

**Cause.** The radio inferred an entry from the last move only. The missing invariant is that the epoch of an entry is as durable as its position.

**Fix.** The command stores that epoch in the terminal's settings. A move that replaces another within an epoch takes its entry back.

**Test.** `OlderDiskTest.AnEntryIntoACellSurvivesACrashBeforeItsEpoch`.
