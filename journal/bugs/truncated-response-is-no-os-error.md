# A truncated response raised no `OSError`

**Found by** an independent model tester. A proxy that closed within a body made the Python client raise `http.client.IncompleteRead`, also from `wait_until`.

**Cause.** `http.client` and `json` report an early end with their own exceptions.

**Fix.** The transport raises `ConnectionError` for an incomplete status line, body, chunk or JSON document.

**Test.** `test_truncated_response_raises_os_error` ends two responses after every byte.
