# The end of a contention made the maps late

**Found by** the fault search: `no-fault` 13000572, with 3,363 `displaced_minimum`.

**Trace.** After rain, 24 beams stopped being contended in the same epoch. That lengthened the renewal of all their grants, so one host had to apply 40,000 changes. It needed 50 ms, and the last maps were up to 12 ms late.
The grants that they renewed still lasted one epoch.

**Missing rule.** Optional work must not delay a map that grants depend on.

**Fix.** A map lengthens at most 256 renewals per beam. The node keeps sending early until the last is done. Shorter renewals still apply at once.

**Test.** `PlacementTest.EndOfContentionChangesFewGrantsInEachMap`.

**Cost.** The last of 3,600 grants on a beam keeps its short renewal for 1.4 s longer, and each of those maps scans the node's links.
