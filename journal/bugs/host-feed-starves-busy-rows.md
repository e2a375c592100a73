# Confirmed changes of a busy customer never reached its host

**Found by** an independent model tester. Under 10,000 writes per second, the request and the move of a customer that set its demand once per second had no effect until the load ended.

**Cause.** Each change moves a row to the end of the feed, and the host was more than a second behind.

**Fix.** The backlog is bounded, so a host reaches the end of its feed within a few round trips. See [host-feed.md](../host-feed.md).

**Test.** `HostFeedTest.BusyRowReachesItsHostUnderSaturatingWriters`.

**Cost.** As for [the takeover](no-takeover-under-write-load.md).
