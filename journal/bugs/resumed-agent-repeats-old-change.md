# A resumed API agent executed a change that had timed out

**Found by** an independent model tester. A release waited in a paused agent. The client repeated it on another machine, and then got a new admission. The agent resumed after the key had expired, and released that admission.

**Cause.** The deadline started when the agent read the query, and the leader had none. The same wait was possible in the socket of a paused launcher, in the network, and in the leader's queues.

**Fix.** The deadline starts when the kernel received the request's last byte, and the leader drops an operation that is not in its log by then. See [registry-deadlines.md](../registry-deadlines.md).

**Tests.** `test_change_that_waits_in_a_paused_process_expires`, for the agent and the launcher, and `LateChangeTest.LeaderAppendsNoChangeAfterItsDeadline`.

**Cost.** A change that waits for 5 s anywhere on its way gets 503, where it used to succeed late. One `getsockopt` per change request.
