# A change during `recover` ended the admission

Found by an independent model tester. Five customers asked for an impossible minimum while their region's logs were lost. After `recover` they were `refused`
for 8 to 15 s in an empty area, and never showed a `change_refusal`.

**Cause.** A ledger without the user decides a change as a first request, and the terminal applied that refusal to its admission.

**Missing invariant.** Only a refusal of the terms in force ends an admission.

**Fix.** The terminal shows the refusal as that of the change, keeps its token and floors, and requests the terms in force under the next sequence number.

**Test.** `ReconciliationTest.ChangeThatARestoredLedgerRefusesEndsNoAdmission`.
