# While one terminal host recovered, the other issued its names again

**Found by** an independent model tester. One customer host restarted from an older directory while a region had no quorum. A creation or rename with a
taken name succeeded, and two terminals kept the name.

**Cause.** The API trusted the names of a host that had not recovered. The missing invariant is that a name is free only if every host has recovered.

**Fix.** A recovering host marks its answer as incomplete, and omits unverified terminals. The API repeats the look-up for 5 s, and then answers 503.

**Test.** `test_outdated_host_shows_nothing_and_its_names_stay_unique`.
