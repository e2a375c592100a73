# `check` passed a higher priority that waited at a full gateway

**Found by** a review of the gateways' priorities.

**Cause.** The spare capacity of a gateway was what the floors of all other access nodes left, whatever their priority. On beams and feeder links, a lower priority's units already counted as spare.

**Fix.** `SpareBackhaul` omits floors below the waiting user's priority. The test of a preemption still counts all floors, because a lease is irrevocable for 1 s.

**Test.** `BackhaulTest.HigherPriorityMustNotWaitAtAGatewayThatLowerOnesOfOtherNodesFill`.
