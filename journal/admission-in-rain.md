# Admission in rain

## Problem

The forecast charged each minimum its lasting loss plus the fade margin, whatever its terminal reported. In
`cases/rain-satellite-pause.toml`, 3.5 dB of rain from the start, it admitted more minimums than fit after one failure.

## Decision

A minimum is charged the greater of the margin and its own reported rain. The leader replaces its load whenever a report
changes the loss. One loss per tile was considered and not built: a shower can cover a small part of a tile.

| That case | Minimums | Violations | Availability |
|---|---|---|---|
| Before | 1,863 | 84 | 98.30% |
| After | 1,610 | 0 | 99.88% |
| Before, with the leader killed at 12 s | 1,940 | 473 | 96.68% |
| After, with that kill | 1,625 | 0 | 99.88% |

Charging alone was wrong. Load that rises without a request is reserved whether or not it fits, and a tile treated all of its
reservation as capacity. When 5 dB of rain ended over two full tiles, each of which alone holds about 3,050 minimums, they admitted
864 more. A quota now records the part that did not fit, and they admit fewer than 30. `is_admissible` needs the same
record to judge a vehicle that has already moved in.

## Cost without rain

The 44 scenarios without rain among seeds 1 to 100 of the class `single`, as generated by commit 5bba6fb, admit 99.996% of the
earlier minimums in all, and 98.2% at worst. `full-area-lossy`, `zone-flood` and `convoy` admit 99.8% or more.

## Limits

- The ledger does not store rain. A new leader charges the margin until a terminal reports to it.
- `is_admissible` never starts a scan, so it uses only the local samples that requests have caused.
- A vehicle that crosses a tile border inside a full area is judged like a new request, before its old tile's quota is reclaimed.
