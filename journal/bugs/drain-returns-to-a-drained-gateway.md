# The drain of the last gateway succeeded

**Found by** an independent model tester. After all three gateways were drained in turn, each with status 0, stopping them left none of 40 minimums served.

**Cause.** An access node without an undrained gateway uses the nearest drained one. `drain` only tested whether its own gateways still carried traffic.

**Fix.** It waits until no drained gateway does, as it already disregards the votes of drained replicas. The same holds for `restart`.

**Test.** `test_drain_does_not_rely_on_drained_gateways`.
