# A move during a request gave `no_coverage` permanently

**Found by** an independent model tester. After a release, a request and a move into a cell without satellites, every repeat was refused.

**Cause.** The move marked the terminal as a vehicle, which no cell admits, and only a request after a release cleared the mark. The missing
invariant is that a terminal is stationary whenever no region keeps its admission.

**Fix.** A move during a release leaves the terminal stationary, and a refusal makes it so again.

**Tests.** `StationaryTerminalTest`.
