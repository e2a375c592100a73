# Adding and retiring access nodes

**Problem.** Cells were numbered after satellites, so one more satellite would have renumbered every cell in running
nodes, keys, ports and the history.

| Option | Result |
|---|---|
| Reserve identifiers at the first start | Not built: a limit to guess, and no help for existing directories |
| Placeholder satellites at the cells' identifiers | Not built: every count of satellites would be wrong |
| Append added nodes of both kinds, ordered by the update that added them | Chosen. An original satellite still costs one comparison |

A retirement is a setting: passes are clipped to the node's lifetime, so planners, terminals and the checker need no new case.

**What failed**

- Treating a satellite outside its lifetime as a failed propagation. The coverage cache interpolates between keyframes 6.4 s
  apart, and missed a beam near a lifetime's boundary. Searches now ignore lifetimes, and only their results are clipped.
- Replacing all satellites at one epoch. No new link can be held in advance: with 100 users, minimums lost one epoch, and 12 to 24
  restores of idle users took over 2 s (5 seeds). A retirement now waits until 5 s after an addition, which gave no gap and no violation.
  Terminals' claims bridged 13 to 19 of those handovers.
- Comparing a scenario file with the stored scenario at `up`. A newer reader skips a position error that a14b530 stored, so `up`
  refused unchanged files. The state now holds a digest of the files' bytes. Without one, `up` warns once and resumes.

**Under load.** `benchmarks/operate_under_load.py` on the demo without its faults (20,000 users, 1,224 processes, a 32-core
machine with a load average near 60) replaced 120 satellites and 2 cells, moved 3 gateways, rotated the keys and took a backup.
None of 1,533 handovers of minimums had a gap. The only lost epoch was the start of the rain, before the first command.
With 150,000 users in three regions, all promises held too, but 21 of 41,324 handovers had a gap. Minimums lost service only at the
start of the rain, and for one epoch (301 users) at the periodic history rotation, which took the terminal hosts 83 to 204 ms.
