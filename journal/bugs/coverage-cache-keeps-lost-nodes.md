# `CoverageCache` kept nodes that a restored network lacks

**Found by** reading, after an independent model tester had shown that an outside program must follow a restore. Its radio can own a cache, whose results would then index beyond the network.

**Fix.** The cache starts again when the network's revision or number of access nodes falls.

**Test.** `Coverage.ForgetsTheNodesThatAnEarlierNetworkLacks`.
