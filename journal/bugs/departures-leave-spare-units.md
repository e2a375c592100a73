# Departures left units spare beside waiters (partly fixed)

**Found by** the fault search: `unserved_minimum` in both stored `departures_*` scenarios, `no-fault` 3300130 and `single` 3300125.

**Cause.** The missing invariant is that a waiter can get released units in the first map that lacks their user. It learned of them a radio
round trip after the release, and claimed nothing on a contended beam while maps were being sent. Served users then took the units.

**Fix.** A waiter without floors may claim free units between maps. A host counts a departing user's units as free when it sends the release.

| `unserved_minimum` | `in_a_shortage` | `in_rain` | 3300130 | 3300125 |
|---|---|---|---|---|
| Before | 62 | 28 | 2,301 | 1,663 |
| After | 38 | 29 | 2,253 | 411 |
| After, without epochs whose map preceded the release's arrival | 0 | 0 | 31 | 0 |

The counts vary much with timing: with the other fixes of this change, 3300125 has 1,615. The last row needs another rule in the checker. With a similar rule, the two seeds had 1,088 and 1,566 before the fix, and none after it.
Availability changes by under 0.1 points.

**Failed attempt.** Counting the units of every release as free, not only of departures, gave 12, 86, 2,288 and 1,546.

**Corrected test.** No other user may have units in an epoch whose map was sent before their release could arrive. Both checkers now excuse
that one epoch as `release_after_map`. This is no fix. With it, `departures_in_a_shortage` and five fresh seeds with up to 1,203 violations have none. The mutation
`prompt_release_of_departures` delays each release by one map, and causes 215 in that scenario.

**Not fixed.** One waiter of `departures_leave_spare_units_in_rain` has 21 epochs beside spare units: 3 at the start of the rain, 5 in a restarted satellite's
silence, and 13 in chains of preemptions and at a handover. Chains of preemptions among split floors leave some units unused for an epoch. So do the start-up silence of a restarted
node and a crashed host's floors, which add up in `several` 640041.

**Test.** `Floors.WaiterClaimsTheUnitsOfADepartureBetweenMapsWithItsRelease`.
