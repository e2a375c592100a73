# A terminal released its only floor after an early map

**Found by** the fault search, with all access nodes forced to [send their maps early](../map-spread.md). 4 of 72 scenarios on full beams had a `displaced_minimum`. A late node's advance has the same effect.

**Cause.** A terminal assumed that a claim in the first 48 ms of an epoch precedes every node's next map. It released a floor just after that node's early map, and took the floor in that map for the node's answer. It then released its other floor.

**Fix.** Each map states its lead. `ClaimSender` uses the last one to find the last map that can precede a claim. All four scenarios then passed, and 80 new ones.

**Test.** `EarlyMapTest.FloorInAMapThatPrecededItsReleaseDoesNotCount`, which fails if the map states no lead.

**Cost.** 8 bytes per pending claim and per node of a host.
