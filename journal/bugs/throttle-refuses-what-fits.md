# The throttle refused what fits on nearly sufficient CPUs

**Found by** the project's full-size runs: on 12 cores, 2 million arrivals took over 2 minutes.

**Cause.** A host's stall and input delay closed the windows at values that a busy machine has while every map is punctual.

**Fix.** The share of late maps is a signal, the nodes' delay is measured apart from the host's, and the host's limits are higher. [throttle-limits.md](../throttle-limits.md) has the numbers.

**Tests.** `NewcomerThrottleTest.BusyHostWithPunctualMapsKeepsAdmitting`. `MapsThatMissTheirEpochInTheHostStopAdmissions` guards the other side.

**Cost.** On 8 cores it admits 3.7 times as many users, and minimums get 99.80% instead of 99.94%.
