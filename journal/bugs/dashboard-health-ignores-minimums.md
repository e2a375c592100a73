# The dashboard said Healthy with most minimums unserved

**Found by** an independent model tester, with 352 of 1,567 minimums served. With several machines, the page also reported every region
whose leader ran elsewhere as leaderless.

**Cause.** The badge reacted only to 0 served minimums, and took one machine's nodes for the cluster. The missing invariant is that the
badge agrees with the alerts, and names what it cannot see.

**Fix.** Over 0.1% unserved, the alert's threshold, or a region without a spare voter is `Degraded`, and over half unserved is `Outage`.
`/v1/status` has `is_partial` and each region's `has_leader`, and the badge says "on this machine".

**Tests.** `test_health_shows_suspended_minimums`, `test_each_of_several_machines_shows_what_it_knows`.
