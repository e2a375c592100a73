# The API differed from its schema

**Found by** independent model testers. The missing invariant is that the documented limits hold for every form of a request.

| Symptom | Cause | Fix |
|---|---|---|
| The request after a `GET` with a body, or a chunked `DELETE`, got 400 | The library reads neither body | The response closes the connection |
| A chunked body over 1 MiB got 400, as did one of 1 MiB | The limit counted the framing, and looked like a parse error | The decoded size is limited, with 413 |
| `Range: items=0-3` got 416 | The library parses the header before any hook | The stream omits the header |
| Longitude 181 was accepted | The scenario reader allows 360 | The API checks its own range |
| A stream ended without an error at its token's expiry | No last line was sent | It ends with a 401 object |
| `/v1/status` was up to 3 s old | Each role waited 1 s for a silent node, and the cache's age began afterwards | One query for all roles, a second one after a long wait, and ages from the start of a query |

**Cost.** While a node is silent, `/v1/status` takes 1.2 s and is not cached, although concurrent requests share one query.
The Python client raises `ApiError`, not `ConnectionError`, at the token's expiry.

**Tests.** tests/end_to_end/test_api_faults.py, `CachedValueTest`, and the end of a stream in test_rotation.py.
