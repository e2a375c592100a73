# Overlapping cells gave no protection

- **Found by** an independent model tester: users under three cells and no satellite got `no_protection`.
- **Cause.** A load named only its nearest cell.
- **Invariant and fix.** Every access node that covers a user counts. A load also names its second cell, which keeps room for the minimums of any one failed cell wherever satellites can be absent.
- **Cost.** Two overlapping cells without satellites admit the minimums of one cell, with protection. They admitted up to twice as many without it. A third cell adds capacity only for users to whom it is one of the two nearest.
- **Test.** `Verdict.OverlappingCellsProtectWhatEitherCanCarry`.
