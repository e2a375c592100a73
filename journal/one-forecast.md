# One forecast of all minimums

## Question

Regions admit minimums under border locks, which open on a timeout. One forecast for the whole network would need no lock. It must answer within 5 s, and admit 98% of what the regions' forecasts do.

## First measurement

```sh
build/release/benchmarks/forecast_benchmark scenarios/zanthe-10x.toml [--horizon-h 0] [--reference] [--area-start-s 40 --duration-s 100]
```

The benchmark submits the 1,228,100 minimums of 20 million users under 12,000 satellites as they arrive, within 10 s. It adds 40 areas with a radius of 60 km, each with 25,000 requests for 2 Mbit/s within
10 s, of which about 17,000 fit. A virtual clock advances by the computing time, and refused requests return after 5 to 20 s. An answer time is thus the wait for the forecast alone, without messages or
commits, and without the second in which a new forecast computes its positions.

A *shard*, which the benchmark no longer offers, had consecutive regions, and also counted every admission near them at once, so it stood for a thread with perfect locks. The *reference* gives each area its own forecast of one orbit, which takes
no time; it stands for today's regions. Each row is one run on a machine that was fully shared, where repeated times differ by a quarter. Memory excludes the benchmark's own.

All arrive together. The reference admits 697,089 in the areas.

| Forecast | Horizon | Longest answer, s | Admitted in the areas, of the reference | Core-seconds | MiB |
|---|---|---|---|---|---|
| One, without the areas | One orbit | 16 | | 26 | 195 |
| One, without the areas | 24 hours | 23 | | 33 | 304 |
| One | One orbit | 48 | 98.3% | 58 | 211 |
| One | 24 hours | 61 and 77 | 97.6% and 97.7% | 71 and 88 | 335 and 378 |
| 8 shards | 24 hours | 21 | 98.3% | 211 | 1,753 |
| 32 shards | 24 hours | Not finished in 300 core-seconds | | | |

The areas fill from 40 s on, after the others are admitted. The reference admits 686,302.

| Forecast | Horizon | Longest answer: others; areas | Admitted in the areas, of the reference | Core-seconds |
|---|---|---|---|---|
| One | One orbit | 17; 5.1 | 95.2% | 40 |
| One | 24 hours | 24; 8.0 | 94.8% | 55 |
| 8 shards | 24 hours | 5.2; 1.2 | 96.0% | 116 |

With `zanthe.toml`, whose sky needs scans, and 40 areas of 4,000 requests, one forecast of one orbit answers in up to 9.9 s and is busy for all of the 60 s.

**One thread misses both targets.** The expectation from an earlier probe, 17 core-seconds for all minimums, was about right, but those requests arrive within 10 s.

- **Time.** About two thirds of the profile's samples are geometry that does not depend on the load: links of tiles, penalties and passes. About a fifth are ledgers and quotas.
- **Shards** repeat that geometry for their neighbours' tiles, and each holds the positions of all satellites. Eight take 2 to 3 times the CPU of one.
- **Admissions.** Even eight shards that keep up admit only 96%. The likely cause is the budget for rebuilds, which is fixed per forecast, so that unused quota returns more slowly than in a region. That was not traced.

## Plan after that measurement

Use **threads under one forecast**, and no quotas per tile.

1. Compute a tile's links and tight instants on a pool of threads, before its request reaches the forecast, and keep them until the window rolls. Subscribers' tiles are known in advance. By the profile, that leaves 15 to 25 core-seconds of the burst above.
2. Give each contended area its own budget for rebuilds and scans, and measure the admissions again.
3. The remainder still exceeds the 15 s that a burst of 10 s allows. Run surveys in parallel for tiles that share no beam, on the same ledgers. Until then, answer the overflow with `commit_timeout`.

Quotas that are leased to regions would keep today's parallelism, but bring back a second owner of capacity and its unused quota, which is what already seems to cost admissions here.

## What was built

`admit_requests` takes all waiting requests. Those that a tile's quota covers are decided at once. The others wait per tile, and the 256 tiles with the oldest requests are surveyed together.
A survey writes no ledger, so it runs in parallel; decisions and reservations then follow on one thread, in order of arrival. One scan runs at a time, parallel over its instants, in one slice per call,
and sectors take turns. Rebuilds are parallel over samples. No task reads what another writes, except memoized pure functions, so verdicts and charged work are the same for any number of threads.

The benchmark now answers a request that is undecided after 4 s with a timeout, as a region does, and its clock is the forecast's wall time. All rows are single runs on 4 cores while the
machine's load average was 20 to 120; the same binary varied by a fifth. The references are from the earlier program with 24 hours: 66,169 for `zanthe.toml` (538 core-seconds) and 694,802 for `zanthe-10x.toml`.

| Step, each on top of the last | 10x: longest answer, s | Timeouts | Admitted in the areas | Core-seconds | 1x: timeouts | Admitted | Core-seconds |
|---|---|---|---|---|---|---|---|
| Before, on one thread | 79 | | 681,013 | 89 | Longest answer 20 s | 48,829 | 81, always busy |
| Batches, threads, and the changes of geometry below | 6.4 | 508,000 | 700,048 | 92 | 121,000 | 66,442 | 155 |
| Water-filling without sorting; scans take SNRs from the footprint table | 5.9 | 476,000 | 700,174 | 72 | 111,000 | 66,468 | 111 |
| Frames in one cache line; one derating per tile group; ledgers read in the parallel part; shorter calls | 4.9 | 314,000 | 700,398 | 63 | 107,000 | 66,515 | 117 |
| A quota's chunk counts the tile's waiting requests; 256 instead of 512 tiles per round | 4.7 | 247,000 | 716,654 | 63 | | | |
| One constraint per forecast | 4.7 and 4.8 | 191,000 and 179,000 | 716,230 and 714,745 | 63 and 64 | 114,000 | 66,485 | 128 |

The changes within one row were not measured apart. Without full areas, `zanthe.toml` fell from 3.6 s and 12.5 core-seconds to 0.5 s and 6.

- **Geometry.** Candidates for passes are a bit set per sector; the cache per tile group had held 114 of 3,072 groups and was cleared all the time. The first orbit uses the same table. Instants of one avoidance interval share
  their penalties. A local sample keeps each tile's links, reaches one beam beyond its area instead of 2,500 km, and omits in-line events for light tiles outside the area.
- **Water-filling** sorted 200 links per tile and sample, which was a quarter of all time once rebuilds kept up. Newton's method with four lanes is about three times as fast.
- **Admissions** were indeed limited by the fixed budget for rebuilds. It now grows with the regions and with each overloaded sector.
- **The roofline** for 20 million users is the serial part, 3 to 4 s of the 10 s burst, half of it reservations. The rest scales with the threads.

## The last 2% were oversold

The chunks for waiting requests raised the admissions of the areas by 2%, which was first taken for better packing. A new forecast of the admitted loads showed otherwise. Under a dense sky a light tile is derated by
an estimate, and a heavy one by its own search. A chunk of an eighth of the capacity was reserved with the estimate, and stayed undercharged until a rebuild.

| `zanthe-10x.toml` | Admitted in the areas | Excess by a new forecast | Timeouts |
|---|---|---|---|
| Chunks count waiting requests | 713,335 | 19,761 | 295,000 |
| They do not | 699,842 | 3,205 | 854,000, and the longest answer takes 5.3 s |
| They do, up to the load at which the search becomes more exact | 701,073 | 4,901 | 188,000 |
| The same, and the next growth reserves what a stronger derating adds (kept) | 698,464 | 954 | 61,000 |

The timeouts mostly follow the machine's load, which differed between these runs.

## Wrong guesses and what is left

- Surveys were expected to number 400,000. There are 30,000, and searches of tight instants dominate them, so a cache of links per tile would have gained nothing.
- Reserving in parallel for tiles that share no beam was not built. The bound of a beam's diameter is not exact for eccentric orbits, so it would race, and the serial part is small enough.
- Nothing is computed ahead for subscribers' tiles. It would remove most timeouts of a cold start with 20 million users, but costs every run that work, whether or not minimums follow.
- 40 areas that fill at once under 1,200 satellites need over 200 scans of about 0.4 core-seconds. Their requests get `commit_timeout` meanwhile, and are admitted when repeated. The median answer of the other users takes 60 ms.

## One constraint per forecast

Each forecast used to keep quotas and ledgers for both minimums and best-effort floors. The registry needs only the first and a region only the second, so a region no longer searches tight instants, scans, or
propagates the later orbits.

Two regions then admitted 256 best-effort users where one admits 237. The first suspect was a quota that outlives the neighbour's growth. That was real, and loads that arrive without a request now
outdate nearby quotas, but the count stayed 256. The cause was that published best effort lacked the correction for weak links that minimums had. With it the count is 247.

## `capacity` before and after

| Population | Capacity | Core-seconds |
|---|---|---|
| `ferries` | 3,957; 3,959 | 5.2; 3.6 |
| `iquitos` | 5,591; 5,596 | 6.7; 3.9 |
| `atlantic-ships` | 81,589; 84,607. With seed 2: 85,518; 85,538. With seed 3: 84,600; 84,731 | 39; 24 |
| `clinics` | 94,953; 93,510 | 126; 68 |

The two differences above 1% were not traced. The earlier program varies by 5% between the seeds of `atlantic-ships`.

## The resulting design

### Speed of the forecast

The forecast of minimums uses up to 8 threads, and its results do not depend on their number. [`forecast_benchmark`](../benchmarks/README.md) submits all minimums within 10 s, here on
4 cores of a loaded AMD EPYC. A full area gets 4,000 requests for 2 Mbit/s under `zanthe.toml`, and 25,000 under `zanthe-10x.toml`.

| Scenario | Full areas | First answer: median; longest | First answers that are `commit_timeout` | Admitted in the areas, of one forecast per area | First verdict of a new leader |
|---|---|---|---|---|---|
| `zanthe.toml` | 0 | Under 1 ms; 0.5 s | 0 | | 0.1 s |
| `zanthe.toml` | 40 | 4.0 s in the areas; 4.1 s | 40% | 100.5% | 0.3 s |
| `zanthe-10x.toml` | 0 | 0.5 s; 4.4 s | 0.8% | | 0.9 s |
| `zanthe-10x.toml` | 40 | 3.2 s in the areas; 4.7 s | 3% | 100.5% | 1.1 s |
