# A takeover restores an old rank, or lowers one

**Open.** Independent model testers found three cases.

| Case | Cause |
|---|---|
| A ferry that had returned from a round trip regains its first rank at a `drain` | The new instance searches the itinerary only if the present tile differs from the row's |
| A ship whose booking has ended regains its rank on a replaced machine | Only a takeover, and no other start, counts the end of a booking |
| A ship with a running booking elsewhere ranks last after each takeover | A takeover counts every running booking as just left |

**Missing rule.** The rank follows from the row, with the same result on every start.

**Tried and undone: 3a2100eb.** At each change, the registry added past entries and exits to the row, and hosts computed the rest. That fixed all three cases, but changed the result of entries that were already in logs.
A booked terminal's unchanged position now took a revision. In a replay of a log of 040e38b, `visible_revision` then kept a released name, a committed creation became `blocked`, and all later customers got other numbers.
A further model tester thus lost confirmed customers in a plain `down` and `up`, a `restore` and a rolling upgrade. An upgrade under 150,000 changes without bookings had passed before that commit.

**For the next attempt.** An entry must have the same result in every release. New rules may apply only to entries with a flag, which a leader sets once all replicas know it.

**Tests.** `BookingTest.KnownIssueHostWithoutItsCache*` show the first two cases. `UnchangedPositionOfABookedTerminalTakesNoRevision` guards the replay.
