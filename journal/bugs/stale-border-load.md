# A leader crash at the end of a split removed capacity

- **Found by** an independent model tester: the new region's empty area refused 24 to 45% of what fits.
- **Cause.** A receiver kept a foreign load until its source listed the tile again. A successor never lists a tile in which it has had no user.
- **Invariant and fix.** A complete publication states the load of every tile. Each of its datagrams names a range of tiles, and clears the source's older loads there. A new leader's first publication is complete.
- **Cost.** One datagram per replica and pair of regions every 10 s, also between regions without a common border.
- **Test.** `BorderLoad.LeaderCrashAtTheEndOfASplitRemovesNoCapacity`.
