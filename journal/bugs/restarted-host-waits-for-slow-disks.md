# A restarted host got no answers while disks were slow

**Found by** the fault search: 1,880 `unanswered_request`.

**Cause.** A terminal that can have lost an acknowledgement never marked its request overdue, because a `commit_timeout` would have
been a refusal of an admitted user. The missing invariant is that every request can be answered without a commit.

**Fix.** Such a request becomes overdue too. Its `commit_timeout` is recorded as `postponed`, like that of a change of terms. It refuses
nothing and adds no retry delay.

**Test.** `full_beams/restarted_host_waits_for_slow_disks` and `Restart.UndecidedRequestGetsATimeoutThatIsNoRefusal`.
