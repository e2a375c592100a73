# Forecasts of protection stall reads

**Failure.** After 5,000 minimums moved to distant tiles, an event stream was silent for 8.6 s and a page of 1,000 terminals took 11 to 14 s, on 3 cores.
The Python client times out after 10 s.

**Cause.** `unprotected` is computed when a terminal is read. The first read in a tile forecasts 24 hours, which takes several milliseconds. One mutex
guarded the forecast and the known tiles. A stream described a whole poll before it sent a byte, and took the mutex again before any waiting thread.

**Change.** Known tiles have their own lock, forecasts take turns, a stream sends what it has every 500 ms, and a page ends after 2 s.
With the first three, the longest gap of the stream was 2.1 s, and a page still took 9.5 to 9.8 s, which is why pages end early. With all four, the gap was 0.5 s and a page took 2.1 to 2.2 s.

**Left.** The total cost is the same, and returns every 15 minutes. The forecast computes each tile's tight instants and links, although this caller needs
only whether two satellites are always in view. A test for that alone, or threads, would be the next step. No test covers the change, because it is one of timing.
