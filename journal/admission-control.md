# Admission control

Timings are single runs of `build/release/benchmarks/geometry_benchmark` on one core of a shared 32-core VM, with 1,200
satellites unless stated. Shares of the optimum come from `admission_bound_test`.
[contended-areas.md](contended-areas.md) describes what later replaced derating and proportional shares.

## Problem

Whether a minimum fits is a linear program for every instant of an orbit and every possible failure. A leader has
about 2 us per request, and a new leader inherits 200,000 users at once.

## Method

1. **Ledgers.** At 33 instants, each beam has a count of free units. A tile reserves the same fraction of the free units
   of all its beams, sized so that the load fits without the largest share. It then survives any one failure without
   moving another tile's users, and fuller beams take less.
2. **Quotas.** A tile reserves in chunks that shrink with the free capacity. Most requests are one comparison with the
   quota, and a refusal is remembered for 2 s.
3. **Unit profiles.** A load is a vector of units by SNR, because 64 kbit/s is two units or three depending on the beam.
4. **Tight instants.** The fewest satellites are in view for seconds, and samples are 200 s apart. Roots of parabolas
   through the samples give every rise and set. The tile's efficiency in the ledgers is derated by the ratio of the
   tightest instant to the tightest sample.
5. **Rebuilds.** Ledgers keep no record per tile. Released capacity returns when a background pass rebuilds them.
6. **Backlog.** Recovered and foreign loads are reserved later, or when they could change the answer to a request.

## Options measured

Share of the optimum, in percent:

| Variant | 2 tiles | 50 km | 3 cities | 100 km | 250 km | 800 km |
|---|---|---|---|---|---|---|
| Chosen | 83.6 | 90.1 | 83.2 | 83.0 | 67.4 | 71.8 |
| No derating in the ledgers | 91.8 | 98.0 | 88.6 | 88.5 | 73.7 | 75.6 |
| Shares weighted by efficiency squared | 83.9 | 89.5 | 84.1 | 81.8 | 67.4 | 72.0 |
| Shares weighted by inverse efficiency | 83.5 | 91.0 | 83.2 | 83.3 | 66.7 | 71.3 |

Derating costs 4 to 8 points and stays: without it, nothing bounds a city of several tiles at its tightest instant, and
98% is safe only by chance. Weighting was expected to close the gap for wide areas, and did nothing. Later attempts,
and a case in which derating is not enough, are in [bounds.md](bounds.md).

The reference first sampled every 29 s. It missed the tightest instants and overstated the optimum: the 100 km case
read 75.7% instead of 83.0%.

## Cost

200,000 requests to a new forecast in 100 epochs, background work included:

| Populated tiles | Per request |
|---|---|
| 1 | 0.23 us |
| 2,000 | 1.4 us |
| 15,000 | 7.6 us, about 100 us per tile |

- Trimming every quota to its load at each rebuild made active tiles repeat their surveys. With chunks kept for 15 s, the
  2,000-tile case fell from 2.1 to 1.4 us.
- Reserving all nearby backlog before a new leader's first answer took 72 ms with 15,000 tiles. Reserving only what could
  change the answer takes 12 ms, building the samples included.
- `add_load` takes 200 to 340 ns over 15,000 new tiles in random order. `advance_epoch` averages 0.5 to 0.7 ms when busy.
- A survey's cost is proportional to the satellites in view: it is ten times higher with 12,000 satellites.

## Agreement of `capacity` with a run

On the overloaded ferry route of `test_planning_commands.py`, runs admitted up to 5.2% more than `capacity`
predicted (seeds 1 to 4). The command started its forecast at time 0 and a leader starts it before, so they
sampled different instants.

| Estimate | Run against estimate | Kept |
|---|---|---|
| Requests and repetitions spread over time, as terminals send them | +1.6% to +4.8%, seeds 1 to 4 | no |
| The forecast starts at -2 s, with losses rounded as in the ledger | -4.2% to +0.8%, seeds 1 to 12 | yes |
| Both | -2.9% to +0.4%, seeds 1 to 12 | no: 11 of 12 seeds are within 2% either way |

## `capacity` for a worldwide population

Scans raised the time for `towns` in `zanthe.toml`, with 8,023 tiles, from 11 to over 50 core-seconds. The command kept
1,400 local samples of 45 contended areas: scans took 44% of the time and surveys 40%. Only one area refuses first.

The command now ranks the tiles by the fraction of their spare capacity that they have lost. It evaluates copies in the
first tiles, and adds the others unconditionally. Admission control is unchanged. Each row is one run on a loaded machine,
where repeated times differed by half.

| Tiles evaluated | Ranked again | Capacity | Core-seconds |
|---|---|---|---|
| All | | 865,799 | 53 |
| At most 256, with under 25% left | After 25% growth | 826,575 | 17 |
| The same | After 12.5% growth | 856,663 | 19 |
| 512 | Halfway to the extrapolated refusal, after at least 12.5% growth | 879,651 | 23 |
| 128 | The same | 877,151 | 17 and 24 |
| 128, with surveys in the order of tiles (kept) | The same | 877,151 | 14 |

A threshold such as 25% was rejected, because no scan runs until a tile passes it, and a scan can lower a capacity by more.

| Before and after | Capacity | Core-seconds |
|---|---|---|
| `villages` | 2,304,388; 2,321,843 | 38; 11 |
| `clinics` | 116,536; 116,556 | 41; 9 |
| `atlantic-ships` | 91,490; 91,463 | 4; 5 |
| `iquitos`, which has few tiles | 11,225; 11,225 | 2; 2 |

The tightest place of `clinics` changed from Bengal to Italy. No run was compared with these worldwide capacities.

## Accuracy with interference

| Overloaded area | Minimum, kbit/s | Admitted | Share of the optimum |
|---|---|---|---|
| One tile at the equator | 256 | 5,491 | 99% |
| One tile at latitude 48 | 64 | 82,916 | 91% |
| One tile at latitude 69 | 256 | 10,447 | 97% |
| Two adjacent tiles | 256 | 8,290 | 95% |
| Three cities, 300 to 450 km apart | 256 | 32,919 | 92% |
| Radius 50 km | 256 | 6,754 | 99% |
| Radius 100 km | 256 | 13,421 | 96% |
| Radius 250 km | 2,000 | 1,970 | 88% |
| Radius 800 km, 79 of its tiles | 256 | 120,004 | 83% |
| Two adjacent tiles under 12,000 satellites | 256 | 105,304 | 95% |

In 300 random overloads under 300 to 1,600 satellites without interference, the forecast admitted 89% of the optimum on average and at most
99.5%. It samples time, so this is not a proof. In 24 of them it **missed** the target of 80%, with 72% at worst (with interference, 1 of 12, at 70%): each tile
reserves its own failure headroom and ignores the overlap of beams, while the linear program uses overlaps and may move every
user after a failure.

## The resulting design

### Charging a minimum

- A minimum is charged in whole units, at the user's loss without rain, plus the greater of `fade_margin_db` and the rain
  loss that its terminal reports now. This also applies to admitted minimums. Rain does not affect cells.
- A minimum must also fit beside the [bookings](../docs/bookings.md) of every future time.
- Best-effort load never causes a minimum's refusal. `dedicated` protection also reserves a copy.
- Rain and arriving vehicles can raise the load above the capacity. Nobody loses an admission, and the excess admits nobody
  when it ends.
- Where one such loss can end the user's service, the admission is marked `unprotected`. Instants
  with one satellite or gateway count all of it, and instants with none are skipped.
- Where no satellite is in view at some instant, a second cell protects a user. That cell keeps room for the minimums of any one failed cell.
- An added access node counts once it serves. A cell counts until its retirement enters the horizon, or is 2 hours away. One that is moved, resized or replaced counts where it or its replacement covers at all times.
- A cell carries its stationary users until it is full. Satellites take the rest, and keep room for the tile's
  busiest cell. For best effort, a cell on a border is divided between regions by their subscribers, or else by their tiles.
  A request that depends on a cell, because satellites do not suffice, can use all of its room.
- A vehicle, or a customer that has moved, is charged to satellites in full. Where fewer than two satellites are in view at some
  instant, it also needs room in the cells at its last reported position.
- Released capacity returns gradually. Before a refusal, it returns at once if it is over a tenth of what nearby tiles hold.

### Best effort at borders

Leaders publish the loads of tiles and cells near their borders: changes every 0.4 s, and all loads every 10 s. Each replica keeps the last published loads.
A published load is the clear-sky rate that takes as much of the tile's beams as its users do with their losses and whole units.

Where N regions can share a beam, each takes at most one Nth of the room for best effort until all the others have confirmed a publication with those admissions.
A request that fits but exceeds the share waits for that, which takes about 0.3 s. After 4 s it is refused with `best_effort_floor`: no timeout renews a share.
A region may always have one unconfirmed admission, so N regions can exceed the room by N - 1 users.

### New leaders

A new leader asks the other regions for their loads, and waits for the reports of its minimums and vehicles, which state rain and recent
moves. Until then it evaluates no new admission and no increase. After 1 s it uses the last known loads of silent users and regions.
Transfers, renewals, repeats, releases and reductions do not wait.

### Sampling of the forecast

The forecast samples time, so it is no proof. It shares beams between tiles at 33 instants of the first orbit, searches every rise and set
of the horizon for a tile with few satellites or a significant load, and leaves 0.5% of each beam free. Once half of a tile's capacity is reserved, it scans the first orbit in
steps of 3 s and the later ones in steps of 6.4 s, unless over 64 satellites are in view. Areas take turns, and a scan delays only the requests that need it.
After 4 s those get `commit_timeout`, and their terminals ask again.

[Avoided satellites](../docs/network-model.md#interference) can decide a city's capacity. In the shipped shell, a tile at the equator can have 7 usable
satellites instead of 11. With `phasing = 13` it keeps 10.

`build/release/tests/admission_bound/admission_bound_test` overloads ten areas, from one tile to a radius of 800 km, under 1,200
satellites at 1,000 km. The forecast admits 83 to 99% of what a [linear program](../src/bounds/minimum_bound.hpp) fits in the same ratio between tiles. Some
[random overloads](admission-control.md#accuracy-with-interference) **miss** the target of 80%, with 70% at worst: each tile reserves its own
failure headroom and ignores the overlap of beams, while the linear program may move every user after a failure.
[`skylease capacity --optimum`](../docs/capacity.md) makes this comparison for any population.
