# A reordered border lock grant blocked admissions for seconds

- **Found by** an independent model tester, as a regression of the border lock. With 80,000 users in two regions, one leader crash delayed the healthy region's decisions by over 4 s.
- **Cause.** The first grant of a term has all border loads, in many datagrams. `BorderLockTable` discarded each part that arrived before its predecessor, and every reply restarted the timeout. `LoadRecovery` discarded parts in the same way.
- **Invariant.** A set of parts is complete as soon as their ranges cover all tiles, in any order of arrival.
- **Fix.** Both use `TileCoverage`. On real processes, the slowest decision fell from 4.28 to 0.99 s.
- **Test.** `test_reordered_border_grant.py` admits 50 of 100 without the fix. No test isolates the change to `LoadRecovery`.
