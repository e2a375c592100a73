# A booking that got status 409 was made seconds later

**Found by** an independent model tester. With datagrams reordered by up to 5 s, a ninth booking was refused. The client cancelled another, and the refused one then existed.

**Cause.** Calls with bookings could be executed twice, and this refusal left no outcome under its key. A first attempt that a second had overtaken could do the same, also for a terminal's creation.

**Fix.** Changes of bookings are `at_most_once`, and every final error that could later turn into a success is committed under its key. See [registry-deadlines.md](../registry-deadlines.md).

The same tester found that the 503 of `PUT /v1/bookings/{id}` lacked `may_take_effect`, because it came from a read before the change. Such errors, and a route's wait for a worker, now state `false`.

**Tests.** `LateChangeTest.LateDuplicateOfARefusedBookingHasNoEffect`, `FirstAttemptThatArrivesAfterAFinalErrorHasNoEffect` and `test_errors_of_all_booking_changes_have_may_take_effect`.

**Cost.** Such an error takes a commit. A repeat with the same key gets it again for 10 minutes, even if the request would now succeed.
