# A minimum was acknowledged although its node had refused its floor

**Found by** the fault search, as `uncaused_suspension` without a fault: `contracts` 16000471, `backhaul` 72001247 and 72001307.

**Cause.** The acknowledgement followed the plan after a fixed delay, even if the node had reported that it lacked the backhaul. The terminal's own claim then waited up to 0.8 s for leases.

**Fix.** After such a report the leader plans the floor again, and restarts the delay, within the existing limit of attempts. Gateways with unleased capacity also lease the parts of a new floor that wait at others.

**Tests.** `AcknowledgementQueueTest.RefusedFloorIsPlannedAgainBeforeTheAcknowledgement`, `CapacityPoolTest.UnleasedCapacityStartsTheFloorsOfOtherGateways` and `former_seeds/contracts-16000471.toml`.

**Cost.** Each refusal delays the acknowledgement by 0.7 s. After two, the terminal can get `commit_timeout` first.
