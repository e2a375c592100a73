# A split minimum shrank one part for a claim that was lost

**Found by** the stored seed `several` 5047 of the fault search, after [a change of the hosts' timing](../host-cost.md): one `displaced_minimum` of one epoch, with 2% radio loss.

**Cause.** After a fade, a minimum with three parts on contended beams claimed each at a higher CQI. A claim that the link's units already cover counts as held before its result.
Rounding up to whole units raised the sum by a unit, so the terminal shrank the third part at once. The first claim was lost, and that part kept its lower rate.

**Fix.** A terminal gives up no units while one of its established parts counts a rate that neither a map nor a result has confirmed.

**Test.** `SplitMinimum.NoPartShrinksForAModulationWhoseClaimCanBeLost`, which fails without the fix.

**Cost.** Such a surplus is released one round trip of 10 ms later.
