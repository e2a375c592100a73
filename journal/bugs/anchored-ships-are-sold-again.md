# The capacity of an anchored ship is sold again

An independent model tester let admitted ships lie 13 km from a position that they had booked with a radius of 10 km. Other ships could then book the whole port for the time after that booking.
In a satellite's failure, those were suspended.

The registry knew only a charge's tile, and took every ship within 53 km for booked, which frees its open-ended capacity. The host used the exact radius, so these ships never ranked last.

The registry's forecast now gets the rows of customers with bookings, and applies the host's `find_booked_epoch` to the host's position, which `get_row_position` computes from the row for both.
`HoldAuthorityTest.CapacityAfterABookingIsSoldOnlyIfItsTerminalIsWithinIt` shows it.

Cost: the registry's leader keeps a second copy of each such row. `apply` reads only ledgers and bookings, and still uses the tile.
