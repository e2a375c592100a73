# Small chunked requests failed beyond 256 at once

**Found by** an independent model tester. Of 400 concurrent chunked changes of 17 bytes, 144 got a closed connection or a 503 without `may_take_effect`.

**Cause.** A chunked request reserved the largest body, 1 MiB of the server's 256, until its response. To make room, the server closed other clients' connections.

**Fix.** It reserves what has arrived. The server's own 503s have `may_take_effect`.

**Test.** `HttpServerTest.ChunkedBodyCountsWithItsOwnSize`.
