# A later request took the units that a floor had waited for

**Found by** the fault search: `suspension_precedes_the_first_floor`, with `uncaused_suspension`.

**Trace.** With grants of 5 epochs, a new floor waited 4 epochs for units to leave their quarantine. In that last epoch, a higher rank asked to grow by 32 units and got them first. The new floor waited 4 more epochs on a beam that was 80% free.

**Missing rule.** Among requests of one kind and priority that fit, the oldest gets available units first. Rank still decides which floors a full beam holds.

**Test.** `FloorTableTest.LaterRequestDoesNotTakeTheUnitsThatAnEarlierOneWaitedFor`, and the scenario in `regressions/`. `specs/floors.pml` now lets any request go first.

**Cost.** None in memory: the count fits the entry's padding.
