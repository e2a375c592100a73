# Admission in contended areas

## Problem

The forecast of [bounds.md](bounds.md) admitted 103% and 109% of the optimum in two of 200 random overloads (seeds 137
and 128 of `admission_bound_test`), and only 74% and 77% in wide areas. Both came from guessing the tightest instants.
They were ranked by the joint capacity of at most eight neighbours, whatever their loads, and only among the periods in which
one tile saw the fewest satellites. Derating then paid for the instants that might have been missed.

A first step was to find where the capacity went. At one tight instant of each wide area, linear programs fit:

| Model | 250 km | 800 km |
|---|---|---|
| The reference: overlapping beams, and any user may move after a failure | 4,212 | 161,692 |
| Primary beams only | 4,022 | 159,864 |
| Also each tile's own failure headroom, as in the ledgers | 3,572 | 145,183 |
| Admitted | 3,048 | 124,090 |

So the ledgers' model allows 85 to 90%, and a ledger per failed satellite was not needed.

## Changes

Shares of the earlier optimum in percent. Each row adds to the one before it.

| Change | 250 km | 800 km |
|---|---|---|
| None | 74.4 | 76.9 |
| A scan of the whole orbit, no derating, and water-filling instead of proportional shares (not measured apart) | 79.9 | 76.4 |
| Repair passes start with 30% of slack per beam; eight passes instead of four gave 82.7 and 75.9 | 82.4 | 76.4 |
| A new scan replaces the area's samples instead of adding to them | 82.9 | 79.0 |
| Four times the rebuild work while minimums are refused, and chunks twice as large | 82.8 | 83.5 |

The 800 km area was limited by the rate of rebuilds, which alone rebalance the ledgers.

The checks used a stricter reference than `compute_minimum_bound`: a 1.5 s grid ranked by a lower bound that includes the
failure, with up to 15 instants solved for every failure. They found these defects in the first version of the scan:

| Defect | Worst share | Fix |
|---|---|---|
| A tile arrives after its neighbour is full, and the area's total grows too little for a new scan | 116% | Growth counts per tile, pending requests and tiles outside the area included |
| A light tile is merged into a heavy one 150 km away | 107% | Clusters are split as far as the budget allows |
| One round of sharing ranks instants badly | 102% | Four rounds. A 3 s step instead of 5 s did not fix it |
| Growth below the threshold for a new scan | 100.4% | Minimums leave that 0.5% free |

Seeds that were not used for tuning, against the stricter reference:

| Forecast | Seeds | Mean | Above 100%; highest | Below 80%; lowest |
|---|---|---|---|---|
| Before | 1001 to 1200 | 87.4% | 4; 121.5% | 38; 65.4% |
| After | 1001 to 1200 | 88.5% | 0; 99.4% | 21; 72.4% |
| After, tiles arriving one after another | 1201 to 1300 | 89.5% | 0; 99.5% | 3; 78.2% |

In ten of the cases below 80%, the ledgers held 96 to 99% of their own model's optimum. The rest is the overlap of beams,
which lasts 6 s, and headroom per tile. Users whose losses differ widen the gap, because the linear program gives each the
beams at which its modulation rounds well: the first refusal in `ferries.toml` comes at 72% of the optimum, and came at 74% before.

## Ten times the density

Under 12,000 satellites there is no scan, and derating remains. Before the margin of 0.5%, the forecast admitted 96.9% of
the optimum for one tile, 94.6% for two adjacent tiles, 91.7% for three cities, 90.4% for a radius of 100 km and 87.5% for
250 km. The reference solved two instants for the three most useful satellites. For 800 km it did not finish in the time allowed.

## Cost

`geometry_benchmark`, microseconds per request, medians of five alternating runs on a busy machine:

| Populated tiles | 1 | 2,000 | 15,000 |
|---|---|---|---|
| Before | 0.28 | 1.10 | 6.4 |
| After | 0.20 | 0.58 | 3.7 |

In another such series, the footprint table alone took the last two from 1.08 to 0.65 and from 4.9 to 4.0. A branchless
filter of the satellites in view gained nothing and was not kept.

Contended areas cost more than before. Half a million requests take 0.1 s in one overloaded tile either way, but 1.0 s instead
of 0.4 s within 250 km, and 4.3 s instead of about 1.2 s within 800 km, where 133,000 minimums are admitted.
`capacity` for `towns` in `zanthe.toml` fills dozens of areas in one forecast. It finds room for 865,761 minimums instead of
576,195, in 57 core-seconds instead of 11. Leaving distant samples out of a survey's loops did not shorten that.

## Scans and the time to answer

The quick mode of `make bench` found that scans could block a region. With 200,000 users under 120 satellites
(`scale_scenario.py 0.1`), about ten areas are contended, and 29,203 requests waited over 5 s. Single real runs, seed 11:

| Change | Longest answer | Users refused with `no_capacity` |
|---|---|---|
| At most 81 clusters and 101 samples per scan; scans may block for 0.8 s and a quarter of the time | 1.25 s | 845 at 40 s |
| 1 s and half of the time; twice the growth before a new scan (kept) | 1.44 s | 162 at 45 s |

The simulator, in which computing takes no time, refused 2. So under such a sky a burst still causes refusals of minimums that
would fit. Admitting them unscanned was rejected, because an admission cannot be taken back and a refusal can.
