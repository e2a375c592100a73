# A shared copy ended while it carried the minimum

**Found by** the fault search: `several` 13000022, with 153 `displaced_minimum`.

**Trace.** A cell was cut just after a host's restart. Its floors were suspected, and shared copies on satellites carried the minimums. The next map ended those copies.

**Cause.** On a suspicion, a terminal retained only dedicated copies and contended units. It left shared copies to its search, which a backlog delayed until after the map.

**Fix.** It retains every copy.

**Test.** `SuspectedNode.SharedCopyIsRetainedWithoutASearch`.

**Cost.** Such a floor has the copy's modulation, where the search would have taken the best one.
