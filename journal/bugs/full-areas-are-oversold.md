# Full areas were oversold, and the alert had a tolerance of up to 16%

**Found by** a second forecast of admitted loads: [2.6 to 9.9% of a wide area, and 15% of one tile](../forecast-horizon.md#accuracy).

**Method.** Random overloads as in `admission_bound_test` were filled for 24 hours. The admitted loads were then packed on a grid of 2.9 to 6.4 s over the whole day. At the worst instants, linear programs solved
the ledgers' own model, and the reference, which has overlapping beams and moves any user after a failure. A factor below 1 means that the loads do not fit.

| Cause | Evidence | Fix |
|---|---|---|
| **The search overstated the excess.** A load that did not fit was spread over all of its beams, which pushed other tiles off them | Seed 2024 showed 12.6% of the area, and 14.5% in one tile. The factor of the model was 0.985, and that of the reference 1.22 | While beams are overdrawn, tiles are placed again with their own overdraft as slack. A trial takes up to 32 passes, and a rebuild 8 |
| **The first scan came too late.** It waited for half of the capacity at the tile's tightest sample, where its neighbours can be on other beams | Seed 2002 was oversold before its only scan, with 0.991 in the reference | A tile is also contended once the load at any sample takes 60% of its tightest capacity |
| **The scan's table of SNRs hid a lower modulation** | Seed 2068 had 0.992 in the reference | The refinement uses exact SNRs |
| **Wide areas had too few samples** | 0.975 to 0.996 in the model, in 5 of 7 wide areas | Twice the samples, and 8 clusters for the screening |

| Areas | Before | After | Admitted, of before |
|---|---|---|---|
| 36 of up to 30 tiles: below 1 in the reference | 2 | 0 | 99.9%; 92.8% in seed 2002 |
| The same, below 1 in the model | 4, down to 0.887 | 2, down to 0.887 | |
| 7 of 45 to 77 tiles, in the model | 5, down to 0.975 | 2, down to 0.993 | 98.9%; at least 95.4% |
| 46 further ones of up to 30 tiles, in the model | 1, with 0.996 | The same | 100.2%; at least 99.2% |

Those runs had a threshold of 50%, and only the third row had the additional samples. The threshold of 50% made requests time out in `forecast_benchmark`, so it is 60%.

**What failed.** More passes without the own overdraft raised the worst tile of seed 2024 from 14.5 to 22%. Ten rounds of sharing in the scan changed nothing. A new scan after 15% of growth instead of 50% doubled the CPU time, and left seed 2002 oversold.

**What remains.** Time is still sampled. One tile (seed 2082) has 0.887 in the model at one instant of 29,790, where the reference has 1.27. `status` therefore keeps a tolerance, of 1% per contended tile and at most 3%.

**Tests.** `FilledAreaTest`, and `MonitoredShortfall.ReportsAnExcessOfTwoPercent`.

**Cost.** `forecast_benchmark scenarios/zanthe.toml --areas 6 --area-requests 4000`, on three cores of a loaded machine, with the [wider range of SNRs](weak-payload-gets-no-coverage.md) and the [return of unused quota](unused-quota-is-never-returned.md):

| | Admitted | Core-seconds | Per admission | Longest answer | MiB |
|---|---|---|---|---|---|
| Before | 130,200 to 130,330 | 25 to 27 | 0.20 ms | 1.4 to 1.5 s | 163 |
| After | 130,380 | 29 | 0.22 ms | 2.6 s | 205 |
