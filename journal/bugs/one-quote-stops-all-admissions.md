# One quote stops all admissions

An independent model tester quoted 2 Gbit/s from Japan to California, with a radius of 500 km, under 1,200 satellites. Every new minimum of the cluster then had only `commit_timeout` for 62 to 79 s.

The quote searched every tile, also after the first refusal, in the one task that decides holds. Nothing bounded that work, and the timeout applied only between tasks.

Quotes and bookings now run in [slices](../quote-slices.md) behind the holds, and end at their deadline. `HoldAuthorityTest.LargestQuoteIsSlicedAndDelaysNoHold` shows it, and
`BookingIsRefusedIfATestedTileIsSoldBeforeItsLastSlice` guards the race that slices add.

Cost: a long itinerary needs several tasks, 2 ms apart or more. One that needs over 5 s gets status 503.
