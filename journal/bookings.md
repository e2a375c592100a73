# Quotes and bookings

**Problem.** A minimum was tested once, where it was requested. A ship that reached a port which later buyers had filled ranked last there, and lost its service in the next failure.
Nobody could ask what fits without being admitted. Capacity had no time, since the forecast keeps one ledger of beams for each sampled instant of the constellation.

## Capacity over time

| Option | Result |
|---|---|
| Charge each booking to every tile on its way, as an open-ended minimum | Tiles that share a beam each carry the ship, so it counts 16 to 50 times by estimate. Bookings at different times share nothing. Not built |
| One forecast for each time slot | Exact, but an open-ended admission would update all slots of 30 days. Not built |
| The highest booked load of each beam, in the ledgers | A voyage would be placed in every sample of every tile on its way, and removed again. Not built |
| A convex bound on the booked load near a tile | About 50% of the optimum on a lane by estimate, and it blocks the neighbours. Not built |
| Bookings outside the ledgers, placed on copies when a tile is tested | Chosen |

A test of a tile sweeps over the times at which bookings enter and leave rings around it. That gives an upper estimate of their load, and up to three busiest instants.
If the estimate decides the request, nothing else is computed. Otherwise the bookings of those instants are clustered and placed on copies of the tile's ledgers, and what they take lowers the tile's limit.
A booking is tested in the same way in each tile on its way, against the bookings of its own time there. Without bookings, no decision changes.

A quote runs the test of a hold and stops before the reservation. Its `max_count` is the tile's spare limit, so it is an estimate: at first up to 39% above the count that was then admitted,
because the new users also load the neighbours' samples. With a correction for that, it is from 31% below to 10% above in 12 cases. The quoted highest rate was admitted in all of them.

## Storage and rank

Bookings are a field of the customer's row. Rows already reach snapshots, backups, hosts and their caches, and a deleted terminal takes its bookings with it.
A table of their own would have needed each of these paths again. A population's route follows from the scenario, so `book_route` stores nothing: the minimum's charge is the booking.

The booked rank is an upper limit on a terminal's entry epoch. Claims carry that epoch already, so access nodes and leaders are unchanged. A token's admission epoch stays a lower limit, which is why a terminal should be admitted before it books.

## Measurements

All are from one core of a loaded machine.

| Case | Result |
|---|---|
| Convoy of `cases/convoy.toml`, unbooked | 1,510 admitted, 99.99976%, worst tile 99.984% |
| The same with `book_route` | 728 admitted, 100% |

**Wrong guess.** The first port cases suspended no ship even without bookings, because the failure margin and the fade margin covered 66 late arrivals. Only a failure together with a fade shows the difference.

## What stands in the way

- A tile's limit is that of its tightest instant of a day, whenever the booking is there, and two neighbours are each taken at their tightest. That is most of the gap to the linear program.
- A booking near a full area needs the exact placement in each tile, which is the tail of the latencies. It runs on the registry's one forecast thread, beside the holds.
- Nothing tests a booking again after the network has lost capacity.
- Cells are not counted, since a booking's time would need their ledgers too.
