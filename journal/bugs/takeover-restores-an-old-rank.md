# A takeover restores an old rank, or lowers one

Independent model testers found three cases. The project's own records had ranks that fell at a takeover, without a cause.

| Case | Cause |
|---|---|
| A ferry that had returned from a round trip regained its first rank at a `drain` | The new instance searched the itinerary only if the present tile differed from the row's |
| A ship whose booking had ended regained its rank on a replaced machine | Only a takeover, and no other start, counted the end of a booking |
| A ship with a running booking elsewhere ranked last after each takeover | A takeover counted every running booking as just left |

An instance that had not served a terminal guessed its past. Now the rank follows from the row. At each change of a position, an itinerary, the terms in force or a booking, the registry adds the entries and exits since
the previous change to `entry_epoch`, and stores the epoch of the change. Every start of a host computes the rest with [the same functions](../../src/customer/entry_epochs.hpp).
The registry also took a new itinerary for a move from the start of the old one, which dated an entry that had not happened.

`EntryEpochsTest` shows the cases, and `BookingTest.HostWithoutItsCache*` the first two through a host.

An exit is found by bisection between the waypoints of both itineraries. A terminal that was within a booking only between two of those can keep its rank at a takeover.
Rows have two new fields, which an earlier release ignores. In one of its rows, the whole itinerary and every removed booking count.
