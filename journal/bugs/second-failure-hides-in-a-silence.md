# An access node's pause was hidden by the loss of its gateways

**Found by** the fault search: `slow_restore` of 8 idle users in `--class small --seed 7000096`. The wrong clocks of that seed are not the cause.

**Cause.** All gateways restarted, and the congested terminal host kept its links through the silence of their nodes. Idle users claimed a unit
from a satellite whose maps said `no_gateway`, which ended their recoveries. The satellite was then paused for 0.65 s before any usable map.
For the host, that was still the same silence, so it started no second recovery.

**Missing invariant.** A user recovers from every stop of a node that follows a grant from that node.

**Fix.** If a node skips epochs during a silence, the users that got units from it in that silence recover again. A node that never returns
already reached the extended timeout. Standby links that began in the silence are not visited, because that would cost a pass over all of the node's users.

**Tests.** `RecoveryQueueTest.RecoversAGrantFromANodeWithoutAGatewayThatThenSkipsEpochs` and `former_failures.small.7000096`.
None of `small` seeds 1 to 1,000 fails.

**Cost.** One more pass over the node's users with units when it returns from a silence with skipped epochs.
