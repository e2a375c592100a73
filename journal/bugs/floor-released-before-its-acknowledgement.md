# A terminal released the floor of a minimum that it had requested

**Found by** the fault search: `displaced_minimum` in `several` 5282. A best-effort user was acknowledged a minimum, and its host crashed 7 ms later.

**Cause.** The restarted terminal had its old terms and repeated the change. Until the answer it released every floor, as a best-effort user does.
The missing invariant is that a terminal keeps a floor while a leader can have admitted its minimum. That held only for a first request.

**Fix.** It also holds for a change from best effort to a minimum.

**Test.** `Floors.FloorOfARequestedFirstMinimumIsKeptUntilTheAnswer`. The seed itself had already stopped failing, through a change of timing.
