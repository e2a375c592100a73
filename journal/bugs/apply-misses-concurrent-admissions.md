# `apply` missed the minimums that were being admitted

**Found by** an independent model tester. 21 minimums were requested 0.1 s before `apply --retire`. It exited with 0, and all were admitted where 9 fit.

**Cause.** `apply` read the ledgers once. The registry tests requests against the old network until it has loaded the new one, and a ledger gets each of them later still.

| Option | Outcome |
|---|---|
| Commit only if no hold was granted since the read | Rejected: steady admissions would starve `apply` |
| Stop the holds during `apply` | Rejected: a large forecast outlasts the deadline of an answer |
| Test holds against both networks before the commit | Not built. It needs a staged network and a second forecast in the registry, and is the complete fix |
| **Test again after the commit** | Chosen. The change takes effect at least 13 s later |

**Fix.** After all machines have loaded a change that takes paths away, `apply` waits for the deadline of an answer, reads the ledgers and bookings again, and repeats the forecast. If minimums no longer fit, it cancels the retirements and
exits with 2.

**Limits.** A change with additions, moves or orbits is not undone, because later admissions can depend on it. `apply` then names the losses and exits with 3. An interrupted command leaves the change without the second test.

**Test.** `test_retirement_needs_room_for_minimums_that_are_being_admitted`.

**Cost.** Such an `apply` takes 5 s and one forecast longer.
