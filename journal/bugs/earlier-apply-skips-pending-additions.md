# An `apply` with an earlier epoch retired satellites without their replacements

**Found by** an independent model tester, who repeated a pending replacement of all satellites with an epoch 10 minutes earlier. It exited with 0, and 0 of 100 minimums were served.

**Cause.** The retirements were advanced, but a node whose addition was pending counted as "already in use".

**Missing invariant.** After an `apply` that lists a node, that node serves from the epoch of the `apply` on.

**Fix.** `extend_lifetime` advances the pending addition of a satellite or cell, and `move_gateway` that of a gateway.

**Cost.** None.

**Test.** `NetworkUpdateTest.RepetitionWithAnEarlierEpochAdvancesTheAdditions`.
