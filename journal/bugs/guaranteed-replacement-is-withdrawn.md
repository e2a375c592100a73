# A guaranteed replacement is withdrawn (open)

**Found by** the replay of `departures_in_a_shortage`: one `displaced_minimum` in 1 of 13 seeds, after an unrelated change of timing.

**Trace.** User 13765 had a notice on one node. Its replacement on another was `guaranteed` at 8.22 s, so it released the noticed floor. At 8.26 s the
replacement became `full`. The claim behind the notice had been released meanwhile, so the old floor would have fitted.

**Cause.** User 8735, of a higher rank, had released 25 units of that beam at 8.20 s. After a notice on another link it retained them at 8.25 s.
`FloorTable::request_floor` spares guaranteed requests, but `hold_floor` does not, and `take_notices` then cuts by rank alone. User 13765 claimed its old floor
again at once, but that node had sent its map.

**Considered, and not tried.** Both users rely on the same units for the same map, so one of them loses the epoch.

- Letting the guarantee precede would displace the higher rank, and without a notice if it retains a copy or reacts to a fade.
- Keeping a noticed floor until the map would avoid this case. That map then marks the link as preempted, which records a false suspension if it precedes the replacement's map.

**Test.** `known_failures/departures_in_a_shortage`, an expected failure. `CounterTest.DeparturesFreeUnitsForTheFirstPossibleMap` still requires that it has no `unserved_minimum`.
