# One forecast of all minimums

## Question

Regions admit minimums under border locks, which open on a timeout. One forecast for the whole network would need no lock. It must answer within 5 s, and admit 98% of what the regions' forecasts do.

## Method

```sh
build/release/benchmarks/forecast_benchmark scenarios/zanthe-10x.toml [--horizon-h 0] [--shards 8] [--reference] [--area-start-s 40 --duration-s 100]
```

The benchmark submits the 1,228,100 minimums of 20 million users under 12,000 satellites as they arrive, within 10 s. It adds 40 areas with a radius of 60 km, each with 25,000 requests for 2 Mbit/s within
10 s, of which about 17,000 fit. A virtual clock advances by the computing time, and refused requests return after 5 to 20 s. An answer time is thus the wait for the forecast alone, without messages or
commits, and without the second in which a new forecast computes its positions.

A *shard* has consecutive regions, and also counts every admission near them at once, so it stands for a thread with perfect locks. The *reference* gives each area its own forecast of one orbit, which takes
no time; it stands for today's regions. Each row is one run on a machine that was fully shared, where repeated times differ by a quarter. Memory excludes the benchmark's own.

## Results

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

## Recommendation

Use **threads under one forecast**, and no quotas per tile.

1. Compute a tile's links and tight instants on a pool of threads, before its request reaches the forecast, and keep them until the window rolls. Subscribers' tiles are known in advance. By the profile, that leaves 15 to 25 core-seconds of the burst above.
2. Give each contended area its own budget for rebuilds and scans, and measure the admissions again.
3. The remainder still exceeds the 15 s that a burst of 10 s allows. Run surveys in parallel for tiles that share no beam, on the same ledgers. Until then, answer the overflow with `commit_timeout`.

Quotas that are leased to regions would keep today's parallelism, but bring back a second owner of capacity and its unused quota, which is what already seems to cost admissions here. None of the three steps is built.
