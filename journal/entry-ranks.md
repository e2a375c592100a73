# Ranks and protection as derived values

## Problem

A moving minimum's rank and the reason `unprotected` each had two homes, the ledger and the terminal, and events refreshed both. The leader reviewed
each move against the forecast, a sweeper reviewed every minimum after a change of the network, and the terminal demoted itself when it met a shortage.
About 21 of the journal's bugs were a review that was lost, repeated, late, or made by the wrong region. One remained: after a leader failed
during a review, a terminal showed the old reason for up to 14 minutes.

## Decision

- The rank epoch is `max(admission_epoch, entry_epoch)`. The leader writes only the first and the terminal only the second, at each move, whether or not the area is full.
- A vehicle's radio finds its last crossing from its track, by a doubling search, so a restart or a lost disk no longer counts as an arrival.
  The search can skip the short excursion of a train that turned around, which then matters only if the stored entry epoch is lost too. A fixed stride would cost an estimated 0.2 ms per vehicle.
- `unprotected` is `forecast::is_protected(network, horizon, position, epoch)`, which the API evaluates on reading. It asks an empty `CapacityForecast`, so it cannot disagree
  with admission control about geometry. Satellites are forecast from the start of the current 15 minutes, or from the last start or new orbit of a satellite.

A move now costs one claim per floor, instead of a token request, a forecast verdict and a commit. Stored formats are unchanged: a ledger row's tile is ignored, a rank that
a leader lowered stays in its admission epoch, and the terminal log's two epochs keep their field numbers. A stored move that had not yet lowered a rank does not lower it on opening.

## Options

| Option | Why not |
|---|---|
| Keep the rank where the forecast says that the mover fits | That is the review. The terminal already ignored it on any contended beam, the only place where rank matters |
| Compute `unprotected` in terminal hosts | The first survey would stall the host's only thread, as tile views did the leader's ([dense-sky.md](dense-sky.md)) |
| Hysteresis by distance into the new tile or cell | A customer could take a cell's last 100 m with its old rank, and an entry would no longer be at a crossing that a checker can see |
| Hysteresis for generated vehicles | Their tracks do not jitter |

The chosen hysteresis counts the first crossing at once, and ignores further ones while the customer stays within 100 m of it. Both checkers exempt exactly those from "later arrival".
The position of that crossing is [in the row](bugs/restart-forgets-the-hysteresis.md).

## Measured

`convoy`, seed 1, simulated. The newer program also has other changes, which admit 4 users fewer.

| | With reviews | Without |
|---|---|---|
| Town's availability | 100% | 100% |
| Convoy's availability | 99.99843% | 99.99970% |
| Handovers with a gap | 19 | 3 |

`fault_search --class small,clocks,low-limits --seed 810000 --count 300` fails the same 2 of 900 seeds before and after.

The first version read protection from the whole constellation, which was too slow for a listing. From 4,500 satellites, a pseudo-random subset of about 1,500 is now
asked first, and three of it always in view count as protection. That is a margin, not a proof; any other result comes from the whole constellation.
One run each with a horizon of 24 hours, in ms; a tile that was read before takes 0.001:

| Satellites | First read of a period | A tile within 1,100 km | A tile within 11,000 km |
|---|---|---|---|
| 1,200 | 59 to 73 | 0.3 | 3.4 to 3.8 |
| 12,000, whole | 628 | 2.9 | 44 |
| 12,000, subset first | 74 | 0.3 | 6.0 |
| 42,000, whole | 2,483 | 7.5 | 96 |
| 42,000, subset first | 93 | 0.3 | 21 |

## What is lost

A mover is no longer told `no_capacity` while it is still served; it learns of a shortage by its suspension. A read ignores failed nodes.

## The resulting design

### Rank and tokens

A minimum's *rank* is its higher priority, then the earlier *rank epoch*, then the lower user number. The rank epoch is the later of two:

| Epoch | Set by | When |
|---|---|---|
| Admission epoch | The leader, in the ledger and the token | At the first decision and at each higher minimum. Failovers, transfers and repeated requests keep it |
| Entry epoch | The terminal, in each claim | When it enters another tile or a cell, or a customer leaves a cell. A vehicle sets it 2 s ahead of a tile's edge |

Both only rise, except within a [booking](../docs/bookings.md#rules). A move is never refused, but the user ranks below all who were there before it, and so displaces none of them, even without a leader.
A customer that stays within 100 m of its last entry makes no further one, so a position that jitters across an edge costs its rank once.

A leader's `admitted` answer has a [token](admission-tokens.md#signing), which proves the admission to access nodes
for 30 minutes. A terminal renews it after 7 to 14 minutes, so that over 15 remain when the controllers fail.

### Protection

The API computes the reason `unprotected` whenever it reads a minimum, from its position, the network and the time, by the
[rule of admission control](admission-control.md#charging-a-minimum). It therefore follows moves and `apply` at once, also with `require_protection`, and ignores failed nodes.
The first read in each 15 minutes takes about 0.1 s, and the first in a new area 0.5 to 2 ms.
Acknowledgements and the history keep the reason of the decision, which is also `unprotected` if the second access node was down then.
