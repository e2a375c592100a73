# Without a quorum, changes and requests after a release showed no answer

Found by an independent model tester. With two of three replicas dead, a first request showed `commit_timeout` after 2 s. A change of terms
and a request that followed a release showed nothing, and `request_admission` raised `TimeoutError`.

**Cause.** The terminal received the `commit_timeout` of a change, but kept it out of its state, because the admission in force owns `reason`.
A request waits for the commit of an earlier release, so that no two regions hold the user, and releases were never marked as overdue.

**Missing invariant.** Every request that the API has accepted has a visible answer within 5 s.

**Fix.** `is_postponed` records the timeout of a change or a queued request, and snapshots show it. A release is overdue while a request waits for it.
The flag is not stored, so no format changes.

**Cost.** The request still waits for the old region's quorum, also if the terminal has moved to a healthy region.

**Test.** `CustomerRequestTest.ChangesAndRequestsAfterAReleaseTimeOutWithoutAQuorum`.

Another model tester found that `wait_for_answers` still waited for such a change (`test_client_calls_return_the_timeout_of_a_change`).
The same tester found that a repeat of the change returned the old timeout at once. It is now a new request, as after a refusal.
