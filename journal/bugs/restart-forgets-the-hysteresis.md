# A restart or takeover forgot the hysteresis at an edge

**Found in** the project's own records. A customer whose position jitters across a tile's edge ranked as an arrival again after each restart or takeover of its host.

**Cause.** Only the terminal's memory had the position of the last entry, and the row counted every crossing.

**Fix.** The registry applies the hysteresis in the row's [`journey_summary`](takeover-restores-an-old-rank.md), which a row now gets at its first entry. A host ignores a crossing that the summary ignores.

**What remains.** A terminal that follows an itinerary, or runs in an outside host, has only its own hysteresis.

**Cost.** About 35 bytes in the row of each customer that has entered another tile or cell, counted from the fields.

**Test.** `ArrivalRankTest.JitterAtAnEdgeCountsOnceAcrossRestarts`.
