# A bundle port that was blocked later stopped the cluster

**Found by** an independent model tester. Three machines served, and a firewall then began to drop the bundle port. The region had no leader in 20 of 22 samples, and 33 of 100 minimums lost up to 3.3 s. The manual says that blocked bundles cost only packets.

**Cause.** A bundle size was probed until it was confirmed, and never again.

**Missing rule.** A property of the path holds only while it is observed.

**Fix.** Each answer to a plain probe is followed by a probe of the confirmed size. After eight in a row are lost, which takes about a second, datagrams go directly, and the search for a size starts again. That also covers a falling MTU.

**Result.** In the same test, the region kept its first term, and 3 of 100 minimums lost up to 0.2 s.

**Cost.** Each launcher sends up to 20 more bundles per second.

**Test.** `HostBundlingTest.LauncherSendsDirectlyOnceOnlyPlainProbesArrive`.
