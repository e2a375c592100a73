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

All are from a loaded machine, and from one core unless stated.

| Case in `tests/fault_search/cases`, 1,800 s | Admitted | Availability |
|---|---|---|
| `port.toml` without its rain and kill | 66 ships, 19 buyers | 100% |
| `port.toml` | 66 ships, 16 buyers | Ships 99.9997%, buyers 99.9976%; none suspended |
| The same without `book_route` | 66 ships, 86 buyers | Ships 99.83%, buyers 99.992%; 1,990 user-epochs suspended |
| `convoy-booked.toml`, also with a kill of the town's busiest satellite | 193 vehicles, 534 residents | 100% |
| `convoy.toml` | 1,510 | 99.99976%, worst tile 99.984% |

No run has a violation. A booked convoy takes its capacity in the town from the start, so half as many users are admitted.

| Share of a linear program over time; the target is 85% | Latitude 5 | Latitude 41 |
|---|---|---|
| Convoy at 50 km/h, empty port | 90.6% | 92.2% |
| The same with buyers in the port | 92.6% | 98.1% |
| Convoy at 2,000 km/h, empty port | 81.1% | 89.4% |
| The same with buyers in the port | 99.5% | 98.1% |
| Arrivals from all sides, buyers in the port | 99.5% | 98.1% |
| The same with buyers within 200 km | 70.4% | 65.1% |
| Two successive port calls | 98.8% | 97.9% |
| A lane of 20 degrees | 55.7% | 64.9% |

At latitude -28, six cases reach 89.3% to 89.6%, buyers within 200 km 71.9%, and the lane 79.5%. So 17 of 24 cases meet the target.
The port is at the centre of a tile. With an earlier version and a port off the centre, the two cases with buyers in the port at 2,000 km/h and from all sides reached 77% and 79%, and buyers within 200 km 61%.

| The forecast beside 50,000 voyages of a week, without the API and Raft | Median | p99 | Target for p99 |
|---|---|---|---|
| Quote a position | 15 ms | 33 ms | 50 ms |
| Book a voyage | 34 ms | 334 ms | 2 s |
| Quote a voyage | 183 ms | 312 ms | |
| Admit an open-ended minimum | 0.08 ms | 13 ms | |
| A new leader inherits a booking | 0.012 ms | 0.035 ms | |

Through the API, with the cluster and the client on two cores, 50,000 bookings took 259 s. A position's quote then took 32 ms at the median and 60 ms at p99, which misses the target; beside 20,000 bookings the p99 was 39 ms.
A voyage's booking took 114 ms at p99, and its quote 271 ms.

That 60 ms did not recur on a less loaded machine: side by side, in one run each of an hour's scenario, c8d99eb3 had 23 ms at the median and 38 ms at p99, and the program with the background search of bookings 24 ms and 42 ms.
Prefetching the itineraries lowered the forecast's median from 12.5 to 13.2 ms to 10.3 to 11.2 ms, and its p99 from 27.6 to 28.8 ms to 25.5 to 27.5 ms, in three alternating runs.

A position's quote first took 240 ms at p99. Computing the booked share once per quote made that 84 ms, and keeping a survey's links for the placements 33 ms.

**Bug.** A booking is tested on a copy of a tile's account. Beside a full area, the copy's load outdated the area's scan, and no new scan included that load, so the request was never decided.
Only stored accounts now outdate a scan. `port-in-rain.toml` took over 2 s for each simulated second, and now takes 5 s in all.

**Wrong guess.** The first port cases suspended no ship even without bookings, because the failure margin and the fade margin covered 66 late arrivals. Only a failure together with a fade shows the difference.

## Bookings that stop fitting

`apply`, `capacity` and the shortfall alert ignored bookings, so a retirement could leave one without capacity, unnoticed.

| Option | Result |
|---|---|
| Quote each booking again | 50,000 voyages at 34 ms would take 28 minutes, and quotes start scans and rebuilds. Not built |
| Report each tile in which an admission would now fail | That test is an upper estimate, and later neighbours lower the limit, so an area that admission has filled would alert. Not built |
| Select tiles by that test, and confirm with the search for open-ended minimums | Chosen |

`BookedShortfallSearch` selects the visited tiles with under a tenth of their capacity spare. For each of their busiest epochs it copies the area's accounts, adds the bookings of that epoch as minimums, and runs a `ShortfallSearch` with the usual tolerance.
A terminal with a minimum and a later booking counts once there, although admission counts both. The reported time is the booked one; the geometry is that of the horizon's tightest instant, as in admission.
So a retirement that is scheduled within the horizon can also alert for a booking that ends before it. `apply` omits those bookings, and compares protection, coverage and the link limit in each tile of the others.

| One search of 50,000 voyages of a week, on one core of a loaded machine | Time |
|---|---|
| With `Itinerary::list_visits` | Stopped after 2 minutes, while it still listed the tiles |
| With positions every 27 km | Stopped after 1.5 minutes, in `find_peak` for every tile |
| With only the heaviest of 16 adjacent tiles, if that is half empty | 55 s |

In the background that took 14,700 epochs with the budget of one region, in steps of 28 ms at p99 and 61 ms at most. Four or more regions have four times the budget. It has its own monitor, so it delays no alert for other minimums.
None of the 24 areas that `booking_benchmark optimum` fills alerted, with the first version, which screened every tile.

`capacity` books the routes of populations with `book_route`. In the port of `test_capacity_counts_booked_routes` it had ignored all 20 passing ships.

## What stands in the way

- A tile's limit is that of its tightest instant of a day, whenever the booking is there, and two neighbours are each taken at their tightest. That is the likely cause of most of the gap to the linear program.
- A booking near a full area needs the exact placement in each tile, which is the tail of the latencies. It runs on the registry's one forecast thread, beside the holds.
- `capacity` tests every further copy of a booked population along its route, so a headroom of a million routes takes hours.
- Cells are not counted, since a booking's time would need their ledgers too.
