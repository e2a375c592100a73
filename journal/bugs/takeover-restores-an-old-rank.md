# A takeover restored an old rank, or lowered one

**Found by** independent model testers (the first three cases), by reading (the next two) and by the registry's search (the last, seed 62000046).

| Case | Cause |
|---|---|
| A ferry that had returned from a round trip regained its first rank at a `drain` | The new instance searched the itinerary only if the present tile differed from the row's |
| A ship whose booking had ended regained its rank on a replaced machine | Only a takeover, and no other start, counted the end of a booking |
| A ship with a running booking elsewhere ranked last after each takeover | A takeover counted every running booking as just left |
| A ship that got a position at the end of its voyage ranked from then after a takeover | The registry compared that position with the start of the itinerary |
| A customer that had made a round trip regained its first rank on an instance that was down meanwhile | The instance kept its own entry epoch for a row with an unchanged position |
| A ship kept the rank of a booking that ended in the epoch after a takeover | The instance resumed the row for the current epoch, and scheduled only changes after the next one |

**Missing rule.** The rank follows from the row, with the same result on every start.

**Fix.** At each change of such a row, the registry sums up the past entries and exits in its `journey_summary`. A host computes the time since then from the row, for the next epoch.

| Option | Result |
|---|---|
| Update `entry_epoch` and the position in the row (3a2100eb) | Undone. A booked terminal's unchanged position took a revision, so a log of 040e38b replayed differently: a released name stayed blocked, and a plain `down` and `up` lost and renumbered customers |
| The same, under a flag that a leader sets once all replicas know it | Not built: replicas do not state their release, and one can be downgraded or replaced afterwards |
| **A field that no other state depends on** | It is written only after a change has taken its revision, and only by entries with `updates_journey_summaries`. Every release gives every log the same revisions and other fields |

A replica of an earlier release carries the field along unchanged. The summary names its revision, so it is then ignored, and the end of the last removed booking counts as an exit.

**Cost.** About 20 bytes in each row that has had a booking or an itinerary, and 2 in each log entry. Each change of such a row searches its bookings; that time was not measured.

**Tests.** `BookingTest.HostWithoutItsCacheKeeps*`, `PositionAtTheDestinationOfAnItineraryIsNoArrival`, `HostThatMissedARoundTripRanksFromTheReturn`, `EntryEpochsTest` and the seed in `test_registry_seeds.py`. `UnchangedPositionOfABookedTerminalTakesNoRevision` and `JourneySummaryChangesNoOtherFieldOfARow` guard the replay.
