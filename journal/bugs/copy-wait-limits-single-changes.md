# The wait for a copy limited the rate of single changes

**Found by** an independent model tester, as a regression of [the wait for copies](change-confirmed-before-its-copy.md). A change took 137 ms,
and a quarter of 600 single changes per second got 503.

**Cause.** The launcher polled an idle host every 100 ms and a busy one every 20 ms, and a copy needs three polls. Each waiting change held one of
64 connections, and its wait used one of the host's 1,000 queries per second. The wait had no deadline.

**Missing invariant.** The wait costs one commit, and no resource that limits the rate of changes.

**Fix.** The launcher polls when a wait begins and when a leader answers, at least 2 ms apart. The wait is not paced. Up to 320 connections that only
wait for the copy of a single change do not count toward the 64: a commit across zones takes at least 40 ms of modelled delay, and with
faster polls alone 1% of the requests still failed. A wait of 15 s ends with 503.

**Tests.** `test_change_latency.py`. Both fail without the fix.

One run each, on four cores of an overloaded machine, with three zones:

| | Before | After |
|---|---|---|
| Median duration of a change, back to back and after 150 ms | 101 and 152 ms | 73 and 74 ms |
| Failures of 1,800 changes offered at 600 per second | 229 | 0 |
| Failures of 3,000 offered at 1,000 per second, of which the client sent 560 to 670 | 955 | 0 |

**Cost.** Up to 500 polls per second of each host while changes wait, and up to 384 connection threads.

**Batches** were limited by 8 queries with copies per region and poll. With 24, creating 40,000 named terminals took 2.6 s instead of 4.1 s, in one run each.
