# A silent or restarted terminal host hid the availability

**Found by** an independent model tester. While one terminal host was silent, `/metrics` had no availability counters, so the alert could
not fire, and the dashboard's plots were empty. A restart lowered the sums, which Prometheus took for a reset: old slow restores fired
`SkyleaseSlowRestores` again, and the dashboard showed 100% after an outage.

**Cause.** The API summed the hosts' lifetime totals, and dropped each second that some host lacked. The missing invariant is that a
counter keeps everything that was read, and that missing evidence is marked, not omitted.

**Fix.** `ServiceAccumulator` sums the increments of each host process, which samples identify by its start time. The timeline has every
second since the launcher's start, with `complete`, and the dashboard counts the incomplete ones.

**Cost.** The launcher reads on demand. What a host measured after the last scrape or dashboard update is lost with it, and marked incomplete.

**Tests.** `ServiceAccumulatorTest`, `test_silent_host_keeps_availability_counters`, `test_host_restart_lowers_no_service_counter`,
`test_availability_names_the_seconds_that_a_restarted_host_lost`.
