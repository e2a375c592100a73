# A MultiPoint with a long name exhausted memory

**Found by** an independent model tester.
10,000 points with a name of 1 MB ended in `bad_alloc` under a limit of 4 GiB.

**Cause.** Each point had a copy of the record.

**Missing invariant.** Memory is bounded by the limits of a file.

**Fix.** The parts of a geometry share their record. The names of listed users, which are stored per user, count toward a limit of 512 MiB.

**Cost.** None.

**Tests.** `test_multipoint_with_a_long_name`.
