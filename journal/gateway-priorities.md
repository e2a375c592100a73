# Priorities at a full gateway

**Problem.** A full gateway kept the minimums that came first, so a priority preempted only within one access node.

| Option | Result |
|---|---|
| Each request lists its lowest ranks, and the gateway merges them | Not built. Admission epochs would count too, but requests go to every gateway every one or two epochs, and would grow from tens of bytes to hundreds |
| One rate per priority | Built. A request has up to three more numbers, and so has a lease of a gateway that floors fill by half |

**Design.** A lease says what each priority could get if the lower ones of other nodes yielded. A node uses that only for the floors of that priority that exceed
its own capacity, so it preempts its own lower ranks first, and takes no more than it needs. Terminals see it as one more row among the lowest ranks, and did not change.
The losing node's leases fall 10 epochs ahead, which gives its floors the usual notice.

**Test.** In `BackhaulTest.FullGatewayServesTheHigherPriorityOfAnotherNode`, two of three gateways fail. Without the new rates, 5 of 15 minimums of priority 2 are unserved 3 s later; with them, none.

**Limits.** Leases are irrevocable, so a preemption takes about 1 s. A node asks no further gateway that is full.
