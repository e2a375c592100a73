# Long pipelines of changes got 503

**Found by** an independent model tester: about 337 of 400 changes that were written at once, and took 80 ms each.

**Cause.** A change's [deadline](../registry-deadlines.md) counted from its connection's last data, so a whole pipeline shared 5 s.

**Fix.** A request starts at the response to its predecessor, if that came within 5 s of the predecessor's own start. A pause of the launcher breaks this chain wherever it falls, so the remaining requests still expire without effect.

**Test.** `HttpServerTest.PipelinedRequestStartsAtTheTimelyResponseToItsPredecessor`.
