# A terminal evicts a valid floor for a single unit

- **Status:** fixed.
- **Found by** the project's fault search: seed 469 of the class `clocks` reported `displaced_minimum` after other changes had shifted its timing.
- **Cause.** After one missed map, a terminal at its link limit let any link with units evict its floor. The floor's grant lasts three epochs, so it gave up an epoch of its minimum.
- **Fix.** A link that cannot carry the minimum evicts the floor of a silent node only when that floor's grant ends.
- **Test.** `SingleLink.FirstUnitDoesNotEvictAnUnexpiredFloorOfASilentNode`, and that seed.
- **Cost.** Such a terminal takes a partial grant up to one epoch later.
