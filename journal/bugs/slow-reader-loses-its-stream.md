# A steady but slow reader lost its stream without an error

**Found by** an independent model tester, with 15,000 terminals and 5 ms per event.

**Cause.** A write had to make progress every 5 s. The kernel accepts megabytes, and reports room only once a third of them is sent, which took this reader longer.

**Fix.** A stream keeps at most 16 KiB unsent in the kernel (`TCP_NOTSENT_LOWAT`), and may make no progress for 60 s, because the client's window also opens in large steps. After that the limit is lifted, so that the rest of the line and an error object fit into the socket.

**Tests.** `test_steady_reader_gets_all_states`, `HttpServerTest.StalledStreamEndsWithAWholeLineAndAnError`.

**Cost.** A stalled client holds one of the 32 streams for 60 s instead of 5 s. A line that exceeds the socket's buffer can still leave no room for the error.
