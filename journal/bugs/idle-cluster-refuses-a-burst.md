# An idle cluster refused a part of a burst on a slow path

**Found by** an independent model tester: 11,779 of 40,000 requests were `overloaded` at a round trip of 160 ms, and some still were 14 s after the delay had risen.

**Cause.** The window grows once per decision time, and a request was refused after 2 s even if nothing was late. The estimate of the round trip rose only in epochs with a receipt, which a quiet or closed window lacks.

**Fix.** At its deadline, a request is sent if the window is in its slow start and the region decides requests. The estimate rises with time.

**Tests.** `regressions/burst_over_a_long_round_trip.toml`, which had about 12,000 refusals in each of four seeds, and in `NewcomerThrottleTest`, `IdleClusterAdmitsABurstOverALongRoundTripWithoutARefusal` and `PathThatBecameSlowerWithoutTrafficRefusesNobody`.
The fault search now also fails a refusal that follows no fault or CPU shortage, in runs with shared CPUs. `check` still does not. Tried on 52 large stored scenarios, also with faults, that rule found
`known_failures/blocked_requests_stall_the_throttle.toml`, which is open, so runs with faults and without shared CPUs do not have it yet. The likely cause: requests that lose their signal count as a stalled class.

**Cost.** The rest of such a burst leaves within one epoch.
