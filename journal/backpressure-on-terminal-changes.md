# Backpressure on changes of terminals

**Problem.** Moving 100,000 customers to their antipodes in one call, and deleting them 8 s later, broke three promises.

No ledger lost an admission: all 101,000 users stayed admitted, and each printed `lost_admission` was a terminal with neither
a link nor a notice for 5 s. The checker was right. A host applied each command at once, which drops the links or records the
release, and so starts a promise's clock. The work follows in reviews, to which a host with late input gives 2 ms in 22, and
nothing while maps arrive. A host of 50,000 moved terminals sent only about 40,000 reports in the whole run. The later releases
waited in the same queue, which explains `leaked_lease`. Simulations passed because reviews take no virtual time.

**Invariant.** A host starts a promise's clock for an existing terminal no faster than it runs the reviews that this causes.

One run each, on 32 cores with a load average of 50 to 140 from other work. *Raised* means an autogroup nice value of -5. All
runs were invalid for the hosts' lag.

| Version | CPU share | Duration of the move | `lost_admission` | `slow_restore` | `leaked_lease` |
|---|---|---|---|---|---|
| Before | Default | 11 s | 9,698 | 197,409 | 341 |
| Before | Raised | 10 s | 13,875 | 193,700 | 412 |
| Reviews between the slices of a round of searches | Raised | 16 s | 16,905 | 196,996 | 11,179 |
| That and throttling | Raised | 146 s | 0 | 0 | 0 |
| Throttling alone (chosen) | Default | Stopped at 30% after 180 s | 0 | 4 | No deletions |
| Throttling alone | Raised | Stopped at 74% after 270 s | 0 | 2,166 | No deletions |

The last run also had 571 `unadopted_claim` and 3 `unserved_minimum`. The last two are not comparable with the others: automatic
splits had landed, and added 210 and 340 processes to this scenario, whose `region_user_count` is 250. Whether they or the
removed interleaving explain the remaining violations is unknown.

The first guess was that rounds of floor searches starve the reviews. Interleaving them gained nothing alone, and can delay
minimums after a failure, so it was removed.

**Design.** A token bucket limits moves between tiles. After an epoch of uninterrupted backlog, a move or a change of admission
costs 50 tokens, so a saturated host still progresses. The constants were not tuned. A fixed rate alone would not do: these hosts
sustained 170 to 700 moves per second, against a limit of 2,000. The host rejects a change instead of queueing it, because a queue
would outlast the 3 s that identify a dead host. The server retries one query at a time.

**Not covered.** Creations are not throttled, and the backlog of a leader throttles nothing.
