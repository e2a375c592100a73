# The checker's memory

## Problem

`check` needed 0.42 MiB more for each second of a run of 20,000 users. It held whole record files, all rows of eight
terminal hosts, 16 bytes per grant row, the needed units of every minimum, one sample per restore or wait, every
satellite frame near a user, and the coverage of all tiles of 256 users. `export` held a host's whole table as text.

## Options

| Option | Decision |
|---|---|
| Check windows of time, as for `up` | Not built. A restore time, a user's mean rate and a deadline that waits for a quorum look ahead without limit, so the report would change, or every check would need a second, resumable form |
| Decode a host's file once per range of users | Not built: the time is quadratic in the length of the run |
| Keep each user's whole timeline, and spill the rows | Chosen. The per-user checks are unchanged |

`SpillStore` appends batches of rows to one temporary file. Each part points to the previous part of its key, so the
index in memory has one entry per key. A host's rows were keyed by a range of users with about 8,192 rows. Holdings and
needed units are keyed by access node and window of 1,024 epochs; the double-grant sweep carries its state across windows.

## Measurements

`demo.toml` simulated for 6,400 s and checked on 8 cores. Each figure is one run on a 32-core machine with a load average
of 50 to 200, so CPU times can be off by a third.

| Cumulative changes | Peak RSS, MiB | User core-seconds |
|---|---|---|
| Before | 2,460 | 51 |
| Spilled rows, samples counted by value, limits on the frame and coverage caches | 655 | 110 |
| Coverage of a vehicle's tile only in the windows in which it is there | 458 | 104 |
| Users of a batch in the order of their tiles | 468 | 51 |

The cache limit first doubled the time. The wrong guess was that consecutive users share a tile: they share a town, and
alternate between its tiles.

| Peak RSS in MiB, before and after | `check` | `export grants` | `export outages` | `explain` |
|---|---|---|---|---|
| 20,000 users, 400 s | 141, 92 | 111, 41 | 95, 52 | 89, 24 |
| 1,600 s | 519, 186 | 341, 44 | 335, 104 | 304, 29 |
| 6,400 s | 2,460, 458 | 1,319, 48 | 1,350, 270 | 1,163, 48 |
| 12,800 s | 5,389, 708 | | | |
| `zanthe-faults.toml`, 31.5 million grant rows | 1,505, 867 | 1,065, 54 | 803, 329 | 79, 24 |

The full-size check took 107 core-seconds before, and 107 and 126 after. The 12,800 s check took 150 before and 208 after.

Memory is not flat. The frame cache fills to 182 MiB. After that, each thread grew by 18 MiB per hour of the run, mostly
for the signal of one user's satellites in every epoch. Evicting that would recompute it for each user of the tile.

Reports, tables and explanations of all runs above are byte-identical before and after. So are `report.json` and
`report.html` of 65 regression scenarios extended to 230 s, each also with one host's file taken from another seed. Those
have 85,064 double grants, 37,031 stale terms, 5,742 slow restores, 3,290 unserved minimums and 33 lost admissions.

## Time and temporary space of long runs

With that design, the check of an orbit with 500,000 users had not finished after 8 minutes on 6 cores, and had spilled
19 GB. Three costs per second of the run rose with its length:

| Cause | Change |
|---|---|
| Beyond 150 s, frames miss the cache, and each tile computed them again | 16 tiles of a batch of users share each frame |
| A longer run had more partitions, so a part shrank to a few rows, each with its own read. Users in the order of tiles loaded a partition repeatedly | Two passes: by batch of users, then by user |
| Each query of a user's channel scanned all segments of its path | Binary search |

Coverage now holds runs of epochs whose SNR lies in one step of 0.125 dB, instead of 8 bytes per epoch. Where a CQI
threshold lies within the step, the exact SNR is computed again, so no result changes. Spilled rows are coded as varint
differences of their 32-bit words, which takes 8% of the time. zstd was not tried. Interpolating frames was rejected,
because the checker must evaluate the definition of coverage.

The changes were measured together, once each, on a loaded machine. The first four runs have 300 satellites.

| Before; after | Core-seconds | Temporary files, MiB | Peak RSS, MiB |
|---|---|---|---|
| 20,000 users, 1,600 s, 2 threads | 26; 20 | 196; 60 | 112; 104 |
| 6,400 s | 142; 76 | 852; 283 | 166; 161 |
| 500,000 users, 450 s, 2 threads | 141; 110 | 732; 214 | 153; 140 |
| 1,800 s; 2 threads and a heap profiler before, 3 threads after | 348 s on 2 cores; 390 | at least 2,816; 1,078 | not measured; 202 |
| 1 million users, 10 s, 3 threads, two runs | 20 and 20; 23 and 19 | 7; 1 | 222 and 243; 232 |

`demo.toml` over 19,200 s needs 351 MiB with 2 threads (with jemalloc) and 558 MiB with 8. That is 35 MiB per thread,
buffers included, where the earlier growth predicts 96. Most of the rest is the frame cache, at 216 MiB.

The orbit with 500,000 users was not repeated. Extrapolation gives 1,400 core-seconds and 4 to 5 GiB of temporary files.
Half of the time is the coverage of every populated tile in every epoch. Some searches in one user's grants are still
quadratic; none was above 1.3% of the profile at 6,400 s.

Reports of all these runs are byte-identical before and after. So are the histories, reports, `outages` and `coverage`
tables of 86 regression scenarios extended to 230 s, and their reports with one host's file taken from another seed.

## Live explain

On a full-size cluster 30 s after its start, `explain` took 1.23 to 1.36 s with the earlier program and 1.30 to 1.53 s
with this one, in three alternating runs. On the stopped cluster it took 0.58 s; the rest is the rotation of the history.

## Cost by run length

The time of `check` is proportional to the length of the run. These are single runs on a loaded 32-core machine:

| Users | Satellites | Run, s | Threads | Core-seconds | Peak memory, MiB | Temporary files, MiB |
|---|---|---|---|---|---|---|
| 500,000 | 300 | 450 | 2 | 110 | 140 | 214 |
| 500,000 | 300 | 1,800 | 3 | 390 | 202 | 1,078 |
| 20,000 | 300 | 1,600 | 2 | 20 | 104 | 60 |
| 20,000 | 300 | 6,400 | 2 | 76 | 161 | 283 |
| 20,000 (`demo.toml`) | 1,200 | 19,200 | 8 | 248 | 558 | 1,023 |

`export grants` needs 41 to 54 MiB, for 20,000 users over 6,400 s as for 2 million over 140 s.

Memory does not grow with the number of rows. Three smaller terms depend on the length of the run:

- A cache of satellite positions fills up to 160 KiB per satellite.
- Each thread holds the rows of one user, the coverage of 16 tiles and five totals per epoch: about 35 MiB, with its
  buffers, in a run of five hours.
- Each displacement and each long outage of a minimum takes 100 to 500 bytes.

[`up`](../docs/operations.md) is checked in windows of at most 10 minutes, which bounds all three.
