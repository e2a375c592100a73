# A machine that returned with an empty disk prevented the takeover

**Found by** an independent model tester. The minimums of 50,000 customers' host lost 7.3 s, although two standbys were ready. Their records showed 0.1 s.

**Cause.** Any poll counted as a sign of life, also that of an instance that had no rows yet. A standby that restarted within 1 s also stayed ready.

**Fix.** A poll states whether the instance is catching up. It counts as silent, and is not ready, until it gets a complete page. The outage was then 2.0 s, of which the record showed 1.8 s.

**Test.** `HostFeedTest.InstanceThatRestartsEmptyDelaysNoTakeover`.

**Cost.** A restart that is not up to date within 1.5 s causes a takeover and a return.
