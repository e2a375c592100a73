# `capacity` offered what existing customers hold

**Found by** an independent model tester, who followed the manual's recipe: `capacity` answered 1,200 where 627 fit. With single-beam satellites and a town 3,560 km away, it answered 100 where 6 fit.

**Cause.** Requests were replayed by `arrival_s`, whose default precedes every existing town, so the town was refused instead. Users beyond a fixed 3,000 km were left out, whatever the beams' size.

**Fix.** If the chosen population has no `arrival_s`, those before it arrive first, and repeat their refused requests before it. The first version of this rule had [two bugs](capacity-reorders-requests-wrongly.md). The distance is at least twice the forecast's own reach of a beam.

**Test.** `test_capacity_excludes_existing_minimums` and `test_capacity_includes_all_users_of_a_wide_beam`, which were strict expected failures.

**Cost.** In a run, a population without `arrival_s` arrives at time 0, so in a full area a run can admit more of it than `capacity` says. [Small differences remain](../capacity-command.md#agreement-with-a-cluster-that-has-customers).
