# One GET aborted a terminal host

**Found by** an independent model tester and a model reviewer: `GET /v1/terminals?name=%C6r%F8` with the read-only token.

**Cause.** The value was copied into a protobuf `string`, which the host could not parse, and the control channel asserted that it could. Request bodies were safe, because the JSON parser validates UTF-8.

**Missing invariant.** All text is valid UTF-8 once it has passed the API.

**Fix.** `QueryReader` rejects any such parameter with 400. It costs one pass over the value.

**Test.** `test_query_that_is_not_utf8_is_rejected_and_stops_no_host`.
