# An idempotency key was forgotten after 28 s

**Found by** an independent model tester. After 1,000,000 other changes, a repeated creation made a second terminal, and a repeated update overwrote a later one.

**Cause.** The cache of outcomes dropped its oldest key at that size.

**Fix.** Keys expire only by time, and a full cache throttles writers. Entries of earlier releases are still applied with the old limit, so that a replay gives the rows that hosts already have.

**Tests.** `OutcomeCacheTest`, and `benchmarks/registry/measure_registry.py keys` for the full size.

**Cost.** Memory, and a limit of about 20,000 changes per second over 10 minutes. [registry-deadlines.md](../registry-deadlines.md#cost) has the figures.
