# A preemption by first units counted as `overcommit`

**Found by** the fault search: 149 `overcommit` in `later_admission_gets_the_units_of_a_cell`, and 20 in `several` 3300111.

**Cause.** The checker was wrong. In both runs many users had lost a link, and their first units preempted minimums for one epoch, with a
notice. In the first lost epoch of each first example, the 1,321 and 783 later admissions on the beam held exactly one unit each. The victim was served elsewhere in the next
epoch, and a later admission took free units three epochs after that. To see whether the beam was full without later arrivals,
the checker left out all of their units, including the one that the restore promise owes them.

**Fix.** A later arrival's first unit counts as filling the beam, as it does for `preemption`. Its other units still do not.

**Test.** `DisplacementTest.PreemptionByTheFirstUnitOfALaterArrivalIsNoOvercommit`. It also shows that a unit without a lost link, or a second unit, still counts.

**Not explained.** `convoy` with seed 70913 already passed before this change, so its violation could not be traced. `no-fault` 1100128 has [another cause](confirmation-blocks-a-replacement.md).

## Inferred first units hid violations

**Found by** a model reviewer of that fix. The checker inferred a first unit on every granted beam for 2 s after any lost link, also for a fully served minimum.
Such units could fill a beam on paper, and so excuse an `overcommit` or a `displaced_minimum`.

**Fix.** For `overcommit`, a first unit counts only if the access node recorded it in `floors`. For `preemption`, a served minimum's grant of several units contains none.

**Tests.** The test above, and `DisplacementTest.FloorOfAServedMinimumContainsNoFirstUnit`.

The stricter rule exposed one `overcommit` in `convoy-orthogonal`, in a map without any first unit.
