# Shared copies and best-effort units ended while they carried the minimum

**Found by** the fault search: `several` 13000022, with 153 `displaced_minimum`.

**Trace.** A cell was cut just after a host's restart. Its floors were suspected, and shared copies or best-effort units on satellites carried the minimums. The next map ended those units.

**Cause.** On a suspicion, a terminal retained only dedicated copies and contended units. It left the others to its search, which a backlog delayed until after the map.

**Fix.** It retains any units that carry the minimum. Retaining only copies left 1 and 3 violations in two of four runs.

**Test.** `SuspectedNode.UnitsOnAnotherNodeAreRetainedWithoutASearch`.

**Cost.** A retained dedicated copy keeps its modulation, where the search would have taken the best one.

**Wrong at first.** The floor kept a shared copy's modulation, which wastes units. In a full area, one failure then suspended minimums for 3 s, and `test_full_beams.py` failed on all three seeds. A shared copy is now claimed at the best modulation too. The longest outage of that test is 1.1 to 1.3 s; seed 2 had 0.4 s before.
