# One request without a token ended a launcher

**Found by** an independent model tester. A chunked `GET /healthz` with a trailer field of 70,000 bytes aborted the launcher, and with it all nodes of the machine.

**Cause.** Beast 1.81 applies `header_limit` only to the header. It adds a trailer's fields to the same container, which throws above 65,533 bytes, outside of the session's coroutine.
A short trailer could also add `Authorization` or `Idempotency-Key` after the header had been checked.

**Missing rule.** No request can end a process: every part of it has a bound in bytes, or is not stored.

**Fix.** The parser discards trailers, as RFC 9110 permits. The read buffer bounds them at 128 KiB.

**Rejected.** Catching exceptions around the I/O loop would have left the session without its completion, and so leaked its connection.

**Tests.** `HttpServerTest.NoLengthOfAnyPartOfRequestEndsServer` varies the method, target, field name, field value, folded line, chunk extension and trailer around the limit. `TrailerIsNotAddedToHeaders`.
