# `validate` missed the gaps of small populations, and was slow

**Found by** an independent model tester. Beside 100,000 users, a site that is uncovered for 7.5% of the time had no gap. With 12,000 satellites, `validate` took 6 to 11 times as long as before [it tested every tile](validate-misses-failures.md).

**Cause.** The tiles of all populations shared one limit on the samples, so a site got 4 of the 120 instants. Each sample computed the penalties of all satellites in view.

**Fix.** Each population has its own limit, and the tiles of 64 of its users always have every instant. Only these need the exact number of satellites, for the mean.
For a failure, `SkySampler` stops at two usable satellites (with bent pipes, also at two zones), tries those of the previous tile first, and looks only at the satellites near the tile's group.

**Test.** `test_coverage_is_independent_of_other_populations`. `SkySampler.*` compares the shortcuts with the full computation.
On 30 random networks, the command listed 159 gaps and failures, including all 105 of fcdbfdfd and all 157 of the previous version.

**Cost.** Core-seconds of user time, one run each on a loaded machine:

| Satellites and users | fcdbfdfd | Now |
|---|---|---|
| 12,000; 5,000 within 2,000 km | 3.9 | 5.0 |
| 12,000; 2,000 within 600 km | 6.6 | 5.8 |
| 42,000; 2,000 within 200 km | 48.4 | 38.4 |
| `zanthe` | 3.3 | 3.6 |
| The 30 random networks, of at most 576 satellites | 5.0 | 7.4 |

In a population with 1,000 or more tiles, a short gap of a single tile can still fall between its instants.
