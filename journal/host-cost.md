# CPU time of terminal hosts

## Problem

In `zanthe-faults`, hosts took about 4 of 9.8 cores against a limit of 1.7, and made 5.4 reviews per change of demand. [node-cost.md](node-cost.md) has the earlier work.

Two parts stand in for the full size. The *sparse* one has 150,000 users in South American towns and villages on 3 hosts, under 1,200 satellites. The *dense* one has 50,000 rural users
on one host, under 12,000. Programs ran in pairs at the same time on the same 3 or 4 cores of a busy AMD EPYC virtual machine, and `perf` sampled 12 to 15 s after the arrivals.
A pair's ratio varies by about 7%, so smaller gains are read from the profile's own entries.

### Reviews by cause

Thousands in 25 s of the simulated sparse part, and in brackets 20 s of the dense one, before the changes:

| Cause | Best effort | Minimums | Evaluations of the channel in them |
|---|---|---|---|
| A change of demand | 211 (57) | 13 (4) | 582 (154) |
| A grant or removal | 220 (70) | 34 (19) | 579 (281) |
| The timer of an idle user | 243 (83) | | 365 (133) |
| The timer of a grant that can fail | 40 (20) | 43 (20) | 562 (264) |
| Other | 0 (3) | 9 (6) | 76 (56) |

Reports, receipts and maps evaluated it 425,000 (81,000) times more. Idle users send nothing and have no renewals, so their reviews cost no other role anything.

### Time by stage

The radio took 30% of a sparse host and 43% of a dense one, the kernel 15%, the terminals' logic 12%, the runtime 9%, and timers and `malloc` 6% each. Most of it is waiting for memory:
with all cores busy, one miss of the TLB and the caches took about 400 ns, and a process finds little of its data cached after a sleep.

## Changes

| Change | Its own gain | Histories without charged work |
|---|---|---|
| Two links inline in a terminal | None: 17,967 against 18,002 samples. It was kept, because it saves an allocation per user and makes neighbours contiguous | Byte-identical |
| `TileSignals`: samples of each pass, shared by a tile's users | The radio −13%. Its one miss per pass then was the largest entry of the profile | Byte-identical in both parts and `demo` |
| Prefetched passes; periodic reviews by phase; a grant's review at the last predicted epoch; distant timers found by a scan | With the above, the radio −29% (dense: −48%), and a host −8% (−24%). Reviews for predictions of under 12 s: 66,000 to 3,000 (dense: 59,000 to 4,000), of which periodic ones replaced some | Change |
| Prefetching in a pipeline; queries against one CQI; compact positions for single penalties | With the above, a sparse host −15% | Change |
| A period of 6.3 s for the phases, so that an idle user takes every second one | The first version had 6.4 s, and so reviewed idle users twice as often: 9% more reviews than before all changes | Change |
| One bit per user for unsaved changes; prefetching in saves, answers, receipts and routes | Those entries were 11% of a host during the arrivals. Not measured again | The same |

### Samples

All users of a tile have the same clear-sky signal. A pass keeps the two strongest beams at every multiple of 32 epochs, and its penalties, in two cache lines. Between two samples in which a beam
covers the tile with a margin, linear interpolation is exact to a tolerance that follows from the beam's width and power, about 0.1 dB for the default payload. If both bounds give the same CQI, that is the answer;
otherwise the model is evaluated as before. The tolerance is an estimate with a safety factor, not a proof. A test requires the error to stay under half of it for six payloads and orbits.

The samples hold only geometry. Fades are applied at the time of the query, so no prediction knows more than before.

### Timers

A timer that was over 10 s ahead used to expire early, and each cost a cold slot, a cold user and an allocation. Now it is only two bytes until a sequential scan finds it.
The periodic review of an idle terminal had relied on that early expiry. It now has a phase by the user's index, so 80 neighbours share a tick, their pages and their passes.

## Result

Samples of hosts, at fcdbfdfd and at 78cd7972, which also has other work on hosts. No run had a violation.

| Seeds 3 to 5 | Before | After | Ratio |
|---|---|---|---|
| Sparse | 8,798; 9,480; 8,604 | 7,260; 8,648; 6,691 | 0.83; 0.91; 0.78 |
| Dense | 4,305; 4,576; 3,132 | 2,847; 3,370; 2,386 | 0.66; 0.74; 0.76 |

One full-size run of `zanthe-faults` with the first three rows had 3.33 cores for hosts. **The target of 2 cores is missed.**

## Not kept

| Trial | Result |
|---|---|
| All reviews in one tick per epoch | 4% in one noisy run. Minimums and deadlines could not wait, so most ticks would still run that code |
| That, and datagrams handled every 10 ms instead of 5 | 16% in that run, but it delays beacons, claim replies and the last maps by up to 5 ms. Its effect on restores was not measured |
| No review for the change of demand or the ended grant of a quiet best-effort user | Not built. It would repeat the reporter's logic for an estimated 5% |
| Counters instead of the scan for metrics | Not built. The scan takes 1% at one query per second |

## What stands in the way

**Over half of a host's time is per process, not per user.** In one pair, the sparse part with `users_per_host = 150000` had 5,844 samples instead of 9,103, 12,900 loop iterations instead of 33,400,
and 78,000 received datagrams instead of 147,000. Access nodes took 0.34 cores instead of 0.37. A host wakes about 27 times per epoch with cold caches, and gets one map per epoch from every access node of any of its users.
Larger hosts, or hosts that divide the Earth instead of each population, would remove that. The first makes a storm's recoveries and a failed host's users twice as many per thread, and was not measured under faults.

The rest is flat. Its largest part, 11%, waits for the 17 cache lines of a terminal, its antenna, vehicle and timers. Only smaller times and epochs in links and terminals would shorten that.
