# A new rank never reached a paused access node

**Found by** an independent model tester. Customers lowered their priority while their cell was paused for 2 s. They kept the whole cell,
and customers of a higher priority stayed suspended.

**Cause.** A terminal claimed its floors with the new rank once. The node dropped that claim as too old, and no map shows a rank.
The missing invariant is that a rank counts as known only once the node has granted a claim with it.

**Fix.** Such a claim is repeated every 300 ms, while the node announces maps, until it has a result. This also covers ranks that a move lowers.

**Test.** `Floors.NewPriorityIsClaimedUntilTheNodeGrantsIt`.
