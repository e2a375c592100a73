# One `accept` error stopped the API

**Found by** an independent model tester, who injected `ECONNABORTED`. Every later connection was refused, without a log message.

**Cause.** cpp-httplib 0.11.4 closes the listening socket after any error but `EMFILE`, `EINTR` and `EAGAIN`. The missing invariant is that
only the launcher's stop closes it.

**Fix.** The server has its own accept loop, which retries every error after 10 ms.

**Test.** `test_api_survives_transient_accept_error`.
