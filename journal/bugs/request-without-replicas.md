# A request got no answer while no replica of its region ran

**Found by** an independent model tester. With all three replicas killed for 12 s, the answer took 12.3 s. With two killed it took 2.0 s. `check` excused the wait as `no_quorum`, and no longer does.

**Cause.** Only replicas sent `commit_timeout`, in `OverdueResponder`.

**Fix.** An access node sends it too, if it hears no replica of the region for 1 s after it has forwarded an overdue request. That answer decides nothing, so it may cross an acknowledgement, as a follower's can.

Only a `Downlink` counts as hearing one. At first any message did, and the stricter `check` failed `several` 5047, whose replicas could send but not receive.

**Rejected.** A timeout in the terminal is simpler, but `unanswered_request` could then never occur, whatever the cluster did.

**Cost.** An access node keeps a bounded number of overdue batches for 1 s.

**Test.** `test_request_without_replicas.py`.

**Not fixed.** The stricter `check` showed that an admitted user's repeated request still gets no answer (`known_failures/repeated_request_without_controllers.toml`). Its terminal would void a `commit_timeout`, because that sequence number has a committed answer.
