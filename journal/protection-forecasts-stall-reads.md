# Forecasts of protection stall reads

**Failure.** After 5,000 minimums moved to distant tiles, an event stream was silent for 8.6 s and a page of 1,000 terminals took 11 to 14 s, on 3 cores.
The Python client times out after 10 s.

**Cause.** `unprotected` is computed when a terminal is read. The first read in a tile forecasts 24 hours, which takes several milliseconds. One mutex
guarded the forecast and the known tiles. A stream described a whole poll before it sent a byte, and took the mutex again before any waiting thread.

**Change.** Known tiles have their own lock, forecasts take turns, a stream sends what it has every 500 ms, and a page ends after 2 s.
With the first three, the longest gap of the stream was 2.1 s, and a page still took 9.5 to 9.8 s, which is why pages end early. With all four, the gap was 0.5 s and a page took 2.1 to 2.2 s.

No test covers that change, because it is one of timing.

**The cost itself.** A read evaluated a request, which also reserved a chunk of quota, so that thousands of reads made areas look contended. It now only surveys. A tile with over 4 satellites at every sample,
whose group's centre always has over 8 above the mask, needs no search of in-line events at all. `geometry_benchmark --benchmark_filter=find_protection` reads 5,000 random tiles with a new cache:
2.7 core-seconds under 1,200 satellites and 10 under 12,000, on a loaded machine. Most of that lists the passes over each tile group. Bent pipes and `gso_avoidance_deg` always need the search.

Responses to changes still wait for their forecasts, [up to 57 s under a sparse sky](release-checks.md#reproductions-of-earlier-bugs).
On three reserved cores, 1,000 moves under a ring of 48 satellites took 3.5 s within 5 degrees of the equator, and 0.9 s within 60. Most of that is the search for in-line events.
