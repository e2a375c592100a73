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

## The resulting design

### Timing of an `apply`

- A retirement waits until satellites or cells that were added just before it have served for 5 s. The processes of retired nodes stop 5 s after it.
- A satellite that takes the orbital slot of a retiring one, within 5 degrees as seen from below, would interfere with it. Both then switch at the next multiple of 64 epochs, and their users get no
  handover beforehand. The other retirements follow 5 s after that.
- The change takes effect on time even on a machine that cannot store it, where `apply` exits with 3. The launcher retries every second.
- A repetition is recognised with the same epoch or one up to 10 minutes later. An earlier epoch advances its additions and retirements.
- `--elements` replaces any update that was due later, and gives an added satellite the payload of the others from element files.
- A new gateway is by default in the nearest gateway's zone, and a moved one takes the controllers at its site with it.
- Admission control uses the new network at once. A retirement is refused while a region has no leader.
