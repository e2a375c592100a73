# A request beyond the connection limit got a reset instead of 503

**Found by** an independent model tester, in 3 of 100 requests with a body.

**Cause.** The server closed the socket with unread input, which resets the connection.

**Fix.** It discards the input of up to 256 rejected connections, each until the client closes or for 5 s. Further ones are closed at once.

**Test.** `test_request_with_a_body_gets_503_at_the_connection_limit`.
