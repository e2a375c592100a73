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
