# Tools at 20 million users

Every command was timed on `zanthe-10x-hotspots` and on a simulated history of its first 20 s (18.7 million users, 1.1 GiB). Each figure is one run
on a few cores of a busy 32-core AMD EPYC.

| Command | Cores | Before | After | Change |
|---|---|---|---|---|
| `validate` | 2; 4 | 49 s | 11.6 s | Each sampled tile is surveyed once, and the instants run in parallel. 50 million users take 38 s on 3 cores |
| `check` | 10; 8 | Stopped after over 5 minutes, the last 2 on one thread | 235 s, 1,200 core-seconds | A bound in `AdmittedLoads`, below |
| `explain`; `export` of 100 users, `epochs`, `plans` | 2 | 1.5 to 2.1 s | | None. That is the time to rebuild the regions |
| `capacity` for 300,000 users | 2 | 8.3 s | | None |
| `simulate --charge-work` | 10 | 246 s, 38 GiB | | None |

## The capacity test of `check`

It tested each distinct set of beams once per satellite that could fail. With 150 satellites in view that is 150 passes over 200 beams, for 27,000 tiles.
One pass now bounds all of them, with each user's highest price and without the largest node. Only a set that fails the bound gets the exact test, so the verdicts are the same.
The rest of the profile is flat: over half is the geometry of tiles, which each batch of users computes again.

## Small files under `up`

Every node writes one file per segment. With `demo.toml` and segments of 20 s, 1,233 files held 1,194 KiB in 6,020 KiB of blocks.
The launcher now packs the closed small files before it completes a segment: 5 files held 1,308 KiB in 1,324 KiB.

- One shared file for all nodes was rejected: a killed writer would damage the rows of the others.
- A file without an end marker stays, because a paused node can still write to it.
- Packing later, in the background, would remove files under a running `check`. A reader of an incomplete segment has that race too, so it loads small files at once.

## A simulated day

20,000 users in Europe under 8,451 Starlink satellites took 63 s for the first 500 s on 4 cores, and 98 s for 600 s with the check. A day would take 3 hours; the target is 30 minutes.
Relay meshes were about a tenth of the CPU time there. Nodes of a simulation now share them, for which constellations above 1,500 satellites compute them every 10 s.
That gain was not measured alone. Two things stand in the way:

- The simulator synchronises its threads every 2 ms of virtual time, the least delay of a hop. A day has 43 million such windows, with about 1 ms of work each,
  and about a fifth of the profile is threads that wait.
- `check` works user by user over the whole run, and caches the frames of only 17 minutes of Starlink. It would have to work in slices of time.
