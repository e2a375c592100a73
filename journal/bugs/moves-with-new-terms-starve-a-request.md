# Moves with new terms starved a request

**Found by** an independent model tester. A terminal that got a position and new terms 40 times per second stayed `requesting`. In the simulator, 20 sufficed while its host sent other requests.

**Cause.** Each update delays the request to the next epoch. In that epoch the request waited for the host's uplink instant, and the next update came first.

**Missing invariant.** A request that has waited for a move leaves before another update can delay it.

**Fix.** Such a request is urgent, and leaves at the start of its epoch. On real processes, one run each, 20 and 40 updates per second were admitted after 0.5 s.
Before, 20 were too, and 40 not within 4 s.

**What remains.** A request leaves only once its sequence number is on disk, and a refusal counts only for the last terms. A client whose new terms always arrive
within one disk sync of each other, or within one round trip if they are refused, gets its answer when it pauses. `known_issues/test_unsent_requests.py` shows that.

**Test.** `MovedRequestTest.MovesWithNewTermsDoNotStarveARequest`, at 20, 40 and 100 updates per second.
