# `check` reported a displacement by a priority that had really been higher

**Found by** the fault search, in `single` 9100108. A user's priority went from 3 to 1 to 2 within 112 ms. An access node preempted it while it was 1, with a notice, and `check` counted a `displaced_minimum`.

**Cause.** A lower rank applies two epochs after its acknowledgement. The next change overwrote it before then, so the checker never knew that rank.

**Fix.** The replay keeps superseded ranks. They count where the checker asks for the lowest rank that an access node can have known, and nowhere else. This counts less than before, for as long as after any other rank that was replaced. A model reviewer narrowed a first version by three epochs.

**Test.** `DisplacementTest.PriorityThatIsRaisedAgainAtOnceStillPermitsAPreemption`, which also plants a violation just outside those epochs.
