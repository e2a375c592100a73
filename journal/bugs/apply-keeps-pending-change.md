# `apply` did not undo a pending change

Independent model testers added retiring satellites again, and applied the orbits in use to withdraw a later update. Both
exited with 0, and the pending change took effect. A repeated move of a cell added a third cell on one machine.

**Cause.** Records were compared only with the network at the update's epoch. The missing invariant: they are compared
with everything that is pending.

**Fix.** An addition cancels any retirement that has not begun. An orbit or a gateway position is skipped only if no later
one is pending. A node that the same update added earlier is kept.

**Test.** `tests/operations/network_update_test.cpp`, from `AdditionAtALaterEpochCancelsAPendingRetirement` to
`RepeatedReplacementChangesNothing`.

**Cost and limits.** On several machines, a cancellation needs an epoch less than 18 s after the retirement's. Otherwise one machine
could run the command after the retirement, and add a node instead.

A second independent model tester found that the fix compared only a cell's position, so a cell that was added again with another radius kept the old one.
Only an identical cell now cancels a retirement (`CellWithAnotherRadiusReplacesOneThatIsAboutToRetire`).
