# A timeout confirmed a wrong clock, and units were granted twice

Found by an independent model tester, on real processes. A zone restarted 350 ms ahead and was isolated for 21 s. Cells that
restarted took their time from its gateway. After the cut they restarted again, and about ten pairs of users held the same units.

**Cause.** After 20 s without a running peer, `EpochClock` reported its own wall clock as calibrated. The cells announced 350 ms
early, which the start-up silence of their next incarnation does not cover.

**Missing invariant.** Only evidence confirms a clock: confirmed peers, terminal hosts, or the wall clocks of the first start.

**Fix.** The timeout is gone. Access nodes announce only with a confirmed clock. An unconfirmed gateway asks access nodes, and an
unconfirmed access node asks terminal hosts, so a cluster without active users still starts. A restarted access node also checks
its gateways' time against its hosts. After a step back, it waits for every epoch that it announced.

**Tests.** `ClusterTimeTest.IsolatedZoneStaysUnconfirmedAndStepsAfterTheCut`; `fault_search --class clocks`, in which
12 of seeds 1 to 40 broke a promise of service before the fix, and none does now. Of seeds 1 to 1,000, only seed 107 failed then, for [another reason](controllers-wait-for-a-calibration.md).

**Cost.** After a restart of all nodes, no region has a leader until a terminal host and an access node run. A restarted access node
sends one request per host every 5 s. `TimeRequest` and `TimeResponse` each have a new field.

**A test that became flaky.** `test_stale_term_is_rejected_also_after_a_restart` hung in 18 of 48 parallel runs. It killed the only satellite before the only gateway had sampled it,
and its scripted terminal host answers no time request, so nothing could confirm either clock. It now waits for the gateway's clock first, and hung in none of 48.
