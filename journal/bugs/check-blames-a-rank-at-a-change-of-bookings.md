# `check` reported a lost rank at a change of bookings

**Found by** the project's registry search: `BookedRanks*` failed 6 of 120 seeds from 7000100 with `lost_admission`. It was open whether the cluster or the checker was wrong.

**Cause.** The checker. It applied a recorded list of bookings to the whole epoch of its record, while a host ranks one epoch ahead, by the list that it has at that moment. Traces of the host showed two cases:

| Seeds | What the host did | What the checker assumed |
|---|---|---|
| 7000152, 7000177, 7000184 | A booking ended, so the rank fell. 67 to 93 ms later a new booking arrived, and the rank rose to that one's | The new booking had covered the end of the old one |
| 7000119 | A booking started, and was cancelled 17 ms into its first epoch, so the rank fell | The booking had never started |

**Fix.** Each list that the host had during an epoch or the one before counts for that epoch. A rank must not fall if all of them cover it, and may fall at a booking that one of them has.

**Tests.** `CellExitTest.BookingThatArrivesAfterTheEnd*` and `CancellationInTheFirstEpoch*`. Each also has the neighbouring case that must still be a violation.
