# `validate` listed a zone's loss that the network survives

**Found by** an independent model tester: 48 dedicated minimums were all admitted, and served after the loss of the zone that `validate` listed.

**Cause.** It required the dedicated copies to fit after a failure. Admission control requires that only of the minimums.

**Fix.** It computes both peaks, and compares them as `GatewayPool` does: the minimums with the remaining zones, and the minimums and their copies with all gateways.

**Test.** `GatewayCapacity.DedicatedCopiesCountOnlyWithoutAFailure` replaces a test that asserted the false warning.

**Cost.** None.
