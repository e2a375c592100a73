# An orbit update over an hour ahead hid a difference between machines

**Found by** an independent model tester, as a regression of [the comparable digest](false-network-difference.md). `host_differences` was empty although the present orbits differed.

**Cause.** The digest omitted the orbits that were superseded an hour before the last update, which can be a year ahead.

**Fix.** It omits only those that an `apply` can have discarded by the next half hour of the cluster's time.

**Cost.** A launcher computes the digests every 30 minutes. At that instant, `status` can report a false difference until the next gossip.

**Test.** `NetworkTransferTest.DistantUpdateHidesNoDifferenceOfPresentOrbits`.
