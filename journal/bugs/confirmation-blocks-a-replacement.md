# A pending confirmation blocks the replacement of a preempted floor

**Found by** the fault search: `overcommit` in the scenario of `no-fault` 1100128, with `run.seed` 6.

**Cause.** A terminal confirmed an offered floor, which has the result `guaranteed`, and released its other floor. A notice followed 10 ms later.
A terminal makes one replacement per notice, and took the confirmation for that. It claimed nothing before the next map, and a later arrival took
the free units. The missing invariant is that only a claim that adds units counts as a replacement.

**Fix.** In `FloorSearcher::claim_parts`, a guaranteed claim blocks another only if it adds units to the held floor.

**Tests.** `Floors.NoticeThatFollowsAConfirmationStartsAReplacement` and `full_beams/notice_follows_a_confirmation`. Both fail without the fix.

**A false verdict.** With only this fix, `cases/convoy-orthogonal` had one `overcommit`, at 1656.9 s. Its victim lost a floor of 40 units to a
preemption. In the same map its best-effort units on another beam fell from 14 to 7, and a later arrival got units there 4 epochs later. Keeping
those 7 units would not have served the minimum, and losing only them would not have cost it. `single` 5087 had the same
verdict. Both checkers now skip such a beam, which is a corrected test and no fix: `DisplacementTest.LaterArrivalMayTakeUnitsThatWouldNotHaveServedTheMinimum`.

**Related failures that remain.**

| Scenario | Trace |
|---|---|
| `known_failures/fade_follows_the_release_of_a_second_floor` | Of two whole floors, the terminal released the one with the lower modulation. Rain began 100 ms later, and the other failed for an epoch |
| `several` 1100141, `slow_restore` | A first unit came from a node that had been cut for 0.7 s. The terminal released it after one epoch, and claimed the next 1.07 s later |
| `known_failures/later_arrival_follows_a_preemption` | At the start of rain, a minimum in three parts loses an epoch in a chain of preemptions, and a later arrival gets 4 of its units 2 epochs later |
| `cases/convoy-orthogonal`, with some timings | A later arrival preempted a dedicated copy in the map in which the minimum lost its floor. It passes now, but no change addresses that |
