# Five nines: copies on full beams

## Problem

`zanthe-faults.toml` (simulated, seed 11) lost 7,759 of 152 million minimum-rate epochs, or 50.9 per million, against a target of 10. The guards are 402 Gbit/s and a
5th-percentile rate of 150 kbit/s. The `outages` table attributes the loss:

| Cause | Epochs |
|---|---|
| A cell fails in one of the three cities | 2,152 |
| A satellite fails over a city | 1,895 |
| A satellite fails or is cut over Europe or India | 3,379 |
| The first epoch of two storms | 258 |
| Tunnel exits; other fades | 64; 11 |

All but the last two rows are minimums without a copy, because copies got only the units above `copy_level_units` ([shared-copies.md](shared-copies.md)). A full beam has none.
The 5th percentile is, in effect, the median best-effort user of Iquitos and Kisangani, so it pays for every copy there.

## Options

Three small scenarios stand in for the full one, which costs 19 core-minutes. Each figure is one simulation with seed 11. *Cities* is `base/cities.toml` for 56 s, with four kills of each
city's busiest satellite and one of its cell. Its 5th percentile is of the cities' users alone.

| Cities | Lost epochs | Gbit/s | 5th percentile; geometric mean, kbit/s |
|---|---|---|---|
| Before | 10,609 | 19.56 | 102; 250 |
| A minimum on a cell counts ten times | 9,498 | 19.55 | 101; 249 |
| That, and copies get 22% of what floors leave | 5,602 | 17.68 | 80; 214 |
| That, and no fade margin for a copy on a full beam | 5,290 | 17.86 | 81; 216 |
| The same with 14% | 6,196 | 18.25 | 88; 226 |
| The planner counts the share like idle units: 22%; 14% | 4,314; 5,661 | 17.28; 17.93 | 79; 208 and 88; 222 |
| The planner prefers idle units, then an unused share: 22%; 18% | 4,266; 4,832 | 17.44; 17.66 | 79; 208 and 83; 215 |

*Europe* is `benchmarks/scenarios/dense-towns.toml`. *Brazil* has 57,000 users of the same populations around the storm of 6 dB. The rows with 17% have the cell factor, the planner's preference, no margin on full beams, and a wide fade margin for some copies.

| | Europe: lost epochs; Gbit/s | Brazil: lost epochs; Gbit/s |
|---|---|---|
| Before | 1,391; 128.75 | |
| 22%, unknown to the planner | 36; 126.63 | |
| 22%, counted like idle units | 95; 124.52 | |
| 17%; a wide margin on beams that are half idle | 52; 126.67 | 144; 13.48 (with 22%) |
| The same from 1,000 idle units; from 200 | 55; 126.46 | 77; 13.47 and 15; 13.45 |
| The same wherever idle units carry the copy | 58; 126.21 | 0; 13.45 |

- **A share, not a number of units.** It lowers the level of all full beams by the same factor, so the planner's prices keep their order without knowing the copies.
- **Counting the share like idle units** put Europe's copies on full beams while others were idle, and doubled their cost.
- **The wide margin** is the lowest modulation with a third of the channel's rate. I first allowed it only on half-idle beams, and the full run's fades hardly fell (269 to 252): Pareto demand leaves few such beams.
  Without that limit it removed Brazil's whole loss, but **I withdrew it** (it is in commit ed4f09a8). A lease's `reserve_units` is both the copy's size and its failure headroom, so the larger copies made access nodes
  reject reservations: two cells admitted 287 of the 360 minimums that fit. It needs a separate field for the size, and would then gain about 1.7 per million, and the worst tiles under storms.
- **The cell factor is an assumption.** It pays only if a cell fails more often than one satellite, as it does in this scenario (about ten times). It moves the minimums to satellites, whose failures then cost about a tenth more.

## Full size

One simulation with seed 11, with 22%, the margin only on half-idle beams, and a planner that ignores the share: 12.8 lost epochs per million, 405.3 Gbit/s, and a 5th percentile of 146 kbit/s.
The worst tile rose from 99.858% to 99.921%, and was under the storm over Java. Iquitos and Kisangani had 1,310 of the 1,955 lost epochs.

Candidate 60afa31b had 17% and all rules of the planner, with the wide margin. Three real runs alternated with 701d347:

| | Lost epochs per million | Worst tile | Gbit/s | 5th percentile, kbit/s | Cores | GiB |
|---|---|---|---|---|---|---|
| 701d347 | 50 to 51 | not noted | 408 | 175 | 11.4 to 13.3 | 6.9 |
| 60afa31b | 8.6 to 8.8 | 99.97 to 99.98% | 400.9 to 401.9 | 146 | 12.5 to 14 | 7.2 |

## Withdrawn rules

At first only the access node's share stayed in the product. Commit 10418c41 also has the planner's rules, which I withdrew:

- With the cell factor, a town beside seven full cells admitted 18 of the 20 minimums that fit. Minimums probably left the cells to which the forecast had charged them.
- With the preference for an unused share and the copies without a margin, three pinned seeds failed: two with `overcommit`, and one with `displaced_minimum`. I did not trace them. They may be older races: the share alone fails another
  stored scenario, now a known failure, and without any of these rules two other tests of faults failed.

## Decision

- **Copies of minimums on a cell get their units first.** This replaces the cell factor. No floor moves, so admission is as before. It rests on the same assumption about failures.
- **The access node derives the wide margin.** The lease keeps the modulation and `reserve_units` of the headroom, and only asks for the margin, so the size needs no field. The planner asks where 200 units stay idle.
- Both options are bits of the lease's weight, which a copy does not use. A new flag would make older access nodes reject the plan during an upgrade, and a new field would change the digest.
- The preference for an unused share, and copies without a margin on full beams, are back as they were. One of 237 pinned seeds failed, with an `overcommit` that the checker charged to a link which the terminal itself had evicted.

Iquitos and Kisangani alone, simulated for 42 s with seed 11, with four kills of each city's busiest satellite and two of its cell:

| With 17% | Lost epochs | Gbit/s | Geometric mean, kbit/s |
|---|---|---|---|
| The share alone | 6,736 | 7.60 | 143.4 |
| The preference, and no margin on full beams | 5,565 | 7.43 | 140.4 |
| Also the priority for cells | 3,430 | 7.43 | 140.4 |

The full size, simulated with seed 11 and 17%, lost 1,201 epochs, or **7.9 per million**, with 403.9 Gbit/s, a 5th percentile of 148.3 kbit/s, and no violation. Cell failures cost nothing. Three satellites over Iquitos and Kisangani cost
839 epochs, four over Europe about 260, tunnels 61 and fades 25. The worst tile, near Kaiserslautern, had 99.965%: 8 of its 22,800 epochs.

Each point of the share costs about 1.6 kbit/s of the 5th percentile, so the default is now 15%. With it and the fresh seed 52, the simulation lost **9.0 per million**, with 403.5 Gbit/s,
151.3 kbit/s, a worst tile of 99.978%, and no violation. These are two single simulations. The real runs of 60afa31b had less traffic and a lower 5th percentile than either.

## What is left

In the two full cities, each further point of availability costs best-effort rate at a nearly constant price, so `copy_share` can meet both targets only narrowly. A minimum without a copy
loses one or two epochs per failure. A tile with 10,000 epochs may lose one, so **the worst tile misses 99.99%** unless every minimum has a copy, as with `dedicated` protection. Two ideas are untried:

- Three links with half of the minimum each survive any one failure for half the cost of a copy. Floors, claims and the forecast all assume one whole floor, and a handover would have no free link.
- The second beacon of an epoch would arrive too late for the standby's map, by calculation.
