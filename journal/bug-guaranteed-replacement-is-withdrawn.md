# A guaranteed replacement is withdrawn (open)

**Found by** the replay of `departures_in_a_shortage`: one `displaced_minimum` in 1 of 13 seeds, after an unrelated change of timing.

**Trace.** User 13765 had a notice on one node. Its replacement on another was `guaranteed` at 8.22 s, so it released the noticed floor. At 8.26 s the
replacement became `full`. The claim behind the notice had been released meanwhile, so the old floor would have fitted.

**Cause,** read from the code. `FloorTable::request_floor` spares guaranteed requests, but `hold_floor` does not, and `take_notices` then cuts by rank alone.

**Untried.** Letting a guarantee precede a retention would displace the retaining minimum instead.

**Test.** `known_failures/departures_in_a_shortage`, an expected failure. `CounterTest.DeparturesFreeUnitsForTheFirstPossibleMap` still requires that it has no `unserved_minimum`.
