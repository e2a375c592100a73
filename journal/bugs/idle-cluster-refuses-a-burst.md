# An idle cluster refused a part of a burst on a slow path

**Found by** an independent model tester: 11,779 of 40,000 requests were `overloaded` at a round trip of 160 ms, and some still were 14 s after the delay had risen.

**Cause.** The window grows once per decision time, and a request was refused after 2 s even if nothing was late. The estimate of the round trip rose only in epochs with a receipt, which a quiet or closed window lacks.

**Fix.** At its deadline, a request is sent if the window is in its slow start and the region decides requests. The estimate rises with time.

**Tests.** `regressions/burst_over_a_long_round_trip.toml`, which had about 12,000 refusals in each of four seeds, and in `NewcomerThrottleTest`, `IdleClusterAdmitsABurstOverALongRoundTripWithoutARefusal` and `PathThatBecameSlowerWithoutTrafficRefusesNobody`.
The fault search now also fails a refusal that follows no fault or CPU shortage, in runs with faults or shared CPUs. `check` still does not.

**Cost.** The rest of such a burst leaves within one epoch.
