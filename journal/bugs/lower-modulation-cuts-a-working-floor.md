# A claim for a lower modulation cut a working floor

**Found by** the fault search: `displaced_minimum` in `several` 4100429.

**Cause.** A plan proposed 392 units at CQI 3 for a working floor of 246 at CQI 4. The link had that many best-effort units, so the access node held the new floor
at once, although higher ranks had requested all but 315. The terminal answered the notice by claiming its old floor, and then accepted the proposal again,
every 20 ms. The map found the larger floor, and its remainder carried less than the minimum. The missing invariant is that a claim that does not
fit leaves the held floor as it was.

**Fix.** `FloorTable::hold_floor` answers `full` to such a claim. A terminal does not repeat a refused proposal for 700 ms.

**Test.** `ClaimTest.LowerModulationThatDoesNotFitKeepsTheHeldFloor`, which fails without the fix.
