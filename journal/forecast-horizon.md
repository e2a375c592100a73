# A horizon of 24 hours

Times are single runs on one core of a 32-core machine that was fully shared.

## Problem

A minimum has no end, but was tested against one orbit. OneWeb's planes are polar, and the Earth turns under them within hours. At Singapore, `capacity` gave 123
minimums of 10 Mbit/s for a start at 02:00 and 43 at 06:00. A cluster that started at 02:00 sold 120, and suspended 11 together 4.3 hours later without a fault.
`apply --retire` tested nothing, and left room for 34 of 85 minimums.

## Options

| Option | Cost | Verdict |
|---|---|---|
| 450 regular samples instead of 33 | By count, 14 times every survey, rebuild and scan: about 20 s for a new leader's 15,000 tiles | Not built |
| A fixed derating | None | Not built: the day's capacity is 35% of the orbit's for OneWeb, and 100% for the shipped shell over the Mediterranean |
| Ledgers for the first orbit, and only positions for the rest (kept) | 16 bytes per satellite and sample: 8 MB for 1,200 satellites, 80 MB for 12,000 | Below |

Ledgers matter only where beams are contended, and there the scan already adds local samples at the tightest instants. So the later orbits need just two things:

1. **An estimate per tile**, good to a factor of two, so that the scan starts in time. A light tile under many satellites uses the tight instants of its group's
   centre. A heavy or sparse tile searches its own, with avoidance in at most 128 intervals, except where one in-line event would end its protection.
2. **A scan of the whole horizon.** It screens the later orbits in steps of one avoidance interval with 4 clusters. The tightest 400 instants, and each cluster's
   periods with the fewest satellites, join the first orbit's grid.

Under a dense sky there is no scan, and every contended tile searched all later orbits, at over 20 ms each. `forecast_benchmark` with 20 million users then did not finish in 400 s,
against 58 s for one orbit. A tile under more than 32 satellites now scales its first orbit by the ratio that one tile of its sector found, unless it holds a tenth of its own
capacity: 71 s. That gives up the 2.6% which the searches of all tiles had found in a country, where the forecast leaves about 10% of the optimum unused. Caching the links of contended
tiles there cut `capacity` for that country from 33 to 29 core-seconds.

The later orbits move on twice per orbit, so each tile's search lasts 55 minutes, and the horizon is 24 to 25 hours. A run that ends within one orbit has no later orbits,
and computes what it did before.

## Accuracy

Random overloads as in `admission_bound_test`, seeds 2008 to 2023. The linear program covered 24 hours.

| | Lowest | Median | Highest |
|---|---|---|---|
| Admitted for the day, over admitted for one orbit | 90.9% | 99.2% | 102% |
| Admitted for the day, over the optimum for the day | 76.9% | 90.5% | 99.5% |
| CPU time, over that for one orbit, without the cache of screenings | 1.7 | 3.2 | 4.7 |

Walker shells hardly change within a day. The rule costs capacity only where the old answer was wrong.

A second forecast then searched the admitted loads for overdrawn beams, on a 3 s grid over the whole day with all clusters (16 seeds from 2001 to 2031). The excess in
the ledgers' own model, as a share of the area and of its worst tile:

| Screening | Up to 26 tiles (12 seeds) | 67 to 77 tiles (4 seeds) |
|---|---|---|
| 4 clusters, 400 instants (kept) | At most 2.6%; 3.5% | 2.6 to 9.9%; 15.3% |
| 10 clusters | The same | 3.3 to 6.9%; 16.5% |
| 1,500 instants | The same | 3.5 to 9.4%; 14.3% |

More screening was expected to close the gap in wide areas, and did not. The search with the same screening already finds most of that excess, so it comes mostly from the order of packing
and from the limit of 46 samples. The optimum is 11 to 30% above what the two such areas that were solved admit.

Most of that excess was [an error of the search](bugs/full-areas-are-oversold.md), which also has the later figures.

A tile that grows beside full ones causes about 8 scans, which was so before. They now reuse the area's screening until a fifth of its load has moved. That took seed 2020 from
0.73 to 0.47 s and seed 2021 from 1.41 to 1.27 s, and gained nothing in wide areas, whose grid costs more than their screening.

## Minimums that stop fitting

One search serves `status` and `apply`. It surveys each tile, scans each contended area, and places the required loads on empty beams at the selected instants.

- **Replaying the requests** was the first idea for `apply`. A fresh forecast admits up to 6% less than one that has filled an area over time, so it would refuse any change near a full area.
- **`status`** omits an excess below 1% per contended tile, up to 3%. It was 3 to 16% while the search [overstated the excess](bugs/full-areas-are-oversold.md).
- **`apply`** searches the old and the new network without a tolerance, so the error cancels, and refuses a growth of over 2% of the area's minimums.
- The search runs only in runs of an hour or more. It does 30,000 links of work per epoch, and pauses for nine times its duration.

## What fits 99.9% of the time

`capacity` repeats its replay on a second thread, with scans that drop each area's tightest 0.1% of the time. Scaling the strict answer by a quantile of one tile's capacity
would be cheaper, but is wrong when other populations share the beams or another area becomes the tightest.

| `capacity` | One orbit | 24 hours | 99.9% | Seconds before; after, on two cores |
|---|---|---|---|---|
| OneWeb at Singapore, from 02:00 | 123 | 43 | 61 | 0.4; 0.9 |
| `ferries.toml` | 3,956 | 3,956 | 3,994 | 1.7; 3.4 |
| A route over 98 degrees of longitude under 600 satellites | 17,200 | 17,197 | 17,214 | 16; 26 |
| A radius of 600 km under 12,000 satellites | 1,045,582 | 1,045,582 | 1,067,150 | 14; 18 |

Under `up`, `demo.toml` with an added full area answered in at most 2.2 s on two cores, and `apply` took 1.4 s to refuse a retirement. In `forecast_benchmark`, ten shards answer
the minimums of `zanthe.toml` in at most 1 s.

In simulations of that port for 5.5 hours, three seeds admit 61 or 62 minimums and lose no epoch. Without faults, `zanthe.toml` and 20 other scenarios, cut to at most 70 s, admit exactly
what they did before.
