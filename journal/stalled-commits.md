# An answer while commits stall

## Problem

With one replica down and a disk with 2 s syncs on another, an entry waits for the sync in progress and then
for its own. After a failover, that exceeded the 5 s for an answer in a few of 100,000 fault search seeds.

| Option | Result |
|---|---|
| Pause the checker's clock for one sync (`76a2a19`) | Reverted after review: the region has a quorum, so no exception applies |
| Shorten the other delays; let a new leader's first flush wait 400 ms for reservations | Fixed two scenarios. Two more took 5.2 and 5.8 s, and a slower disk would break any such fix. The wait was removed again |
| Overlapping syncs | Not built. The injected fault would allow them, but a file system that serialises its journal would gain nothing |
| Refuse without a ledger entry | Not built. The appended admission would still commit and be served |
| Refuse at once, then commit the refusal over the admission (chosen) | All five slow-disk scenarios pass with 41 values of `run.seed` each, and a test passes with 6 s syncs |

## Cost

A refused user must ask again, so it is admitted later than if it had waited. The leader refuses only during a measured
stall, so a request that is stuck for any other reason still counts as unanswered.

A leader that has not applied all earlier terms does not refuse. A delayed copy of an overdue request could otherwise
withdraw an admission that its predecessor acknowledged. Such a leader can still answer late.
