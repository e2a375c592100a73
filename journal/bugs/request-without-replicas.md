# A request gets no answer while no replica of its region runs (open)

**Found by** an independent model tester. With all three replicas killed for 12 s, the answer took 12.3 s. With two killed it took 2.0 s. `check` excuses the wait as `no_quorum`.

**Cause.** Only replicas send `commit_timeout`, in `OverdueResponder`.

**Untried.** An access node or the terminal could issue the timeout itself. That makes it a new sender of answers, whose refusal can cross an acknowledgement in flight.

**Test.** `known_issues/test_request_without_replicas.py`, an expected failure.
