# An outage after a retirement fired no alert

**Found by** an independent model tester. After `apply --retire`, 0 of 40 minimums were served for 100 s. The dashboard said Outage, and no alert was pending.

**Cause.** The only rule on service used the availability counters, which exclude time without an access node in range. The missing invariant is that
unserved minimums that degrade the dashboard's badge also raise an alert.

**Fix.** `SkyleaseMinimumsUnserved` uses the badge's gauges and threshold.

**Cost.** The warning also fires for a constellation with planned gaps in coverage.

**Tests.** monitoring/alerts_test.yml.
