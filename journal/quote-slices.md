# Quotes in slices, and bookings at their own time

## Problem

The registry has one forecast, and one task at a time works on it. A quote of 2 Gbit/s along 9,000 km with a radius of 500 km searched the tightest instants of about 4,000 tiles in one
such task, and no minimum was admitted anywhere for 62 to 79 s. The same forecast sees only 24 hours, so a booking for day 10 ignored a retirement on day 3.

## What a client can make the forecast do

| Request | Worst legal case | Bound now |
|---|---|---|
| Quote of an itinerary | 4,000 tiles with a search each, and 12 searches for the maximums | Slices. After a refusal, the other tiles are screened with 1 kbit/s, which needs no search unless they are half full |
| Booking, or its change | The same without the maximums | Slices. It stops at the first refusal |
| Quote of a position | 5 surveys of one tile | One step, which ends the slice if it exceeds it |
| `/v1/capacity` | 200 tiles | 8 surveys a step, as before |
| A scan or rebuild that any of these needs | Seconds | One step, as before, which now ends the slice |
| Search for shortfalls of bookings | Minutes | A budget per epoch, as before |

A task has one slice for all of these: 20 ms of charged time, and at least one tile. A task with requests for holds has none, unless there has been none in its epoch. Requests take turns.
A request past its 5 s enters no further task. Before, the next task took it at once, so that its timeout could never fire.

| Option | Result |
|---|---|
| Only stop after the first refusal | A quote that fits with a high rate still searches every tile. Not enough |
| A second forecast on its own thread | It doubles the memory and the work of every admission, and a booking must still be decided in order with the holds. Not built |
| Start again in each slice, and rely on the cache of rooms | A tile that is unprotected or tight is never cached, so a long itinerary would never finish. Not built |
| Slices by wall-clock time | The simulator would not be deterministic. Not built |
| Stored progress, and slices by the simulator's charged time | Chosen |

Capacity can be sold between two slices. Each slice of a booking therefore subtracts twice the load that was added in reach of each tested tile, and tests it again if that exceeds its spare load.
The terminal's own load and the booking that it replaces leave the forecast during a slice and return after it, which must not count as added.

The quote above now has its answer, and a request 0.3 s after it was admitted in 0.9 s (one run on a loaded machine).

## Scheduled changes

| Option | Result |
|---|---|
| A horizon of 30 days | 30 times the memory and the searches, and ordinary minimums would be refused for a change weeks ahead. Not built |
| Subtract what an empty network loses in the tile | It ignores that the neighbours' loads move to the remaining beams. Not built |
| A further forecast from each change, with the same loads and bookings | Chosen |

`ItineraryForecast` builds one when an itinerary first reaches past a retirement, an orbit update or a gateway's move, keeps it in step for 60 s, and drops it. Without a scheduled change it costs nothing.

## What stands in the way

- Building a later forecast is one step: the orbits of 24 hours, and a copy of all loads. It was not measured at full size. There is one for each scheduled change that an itinerary spans.
- Turns are by request, not by fleet. Many large quotes at once can make other quotes and bookings time out, though no admission.
- A booking must also fit in the present network, where ordinary minimums and the search for shortfalls count it. It therefore cannot rely on satellites that are still to be added.
- The routes of `book_route` are tested unsliced with their holds. They come from the scenario.
