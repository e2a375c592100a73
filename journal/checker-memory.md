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
index in memory has one entry per key. A host's rows are keyed by a range of users with about 8,192 rows. Holdings and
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

Memory is not flat. The frame cache fills to 182 MiB. After that, each thread grows by 18 MiB per hour of the run, mostly
for the signal of one user's satellites in every epoch. Evicting that would recompute it for each user of the tile.

Reports, tables and explanations of all runs above are byte-identical before and after. So are `report.json` and
`report.html` of 65 regression scenarios extended to 230 s, each also with one host's file taken from another seed. Those
have 85,064 double grants, 37,031 stale terms, 5,742 slow restores, 3,290 unserved minimums and 33 lost admissions.

## Live explain

On a full-size cluster 30 s after its start, `explain` took 1.23 to 1.36 s with the earlier program and 1.30 to 1.53 s
with this one, in three alternating runs. On the stopped cluster it took 0.58 s; the rest is the rotation of the history.
