# Load limits in one structure

## Problem

Queue bounds, quotas and token buckets were constants of each file. Scenarios of 300 users reached few of them, so the code
behind them ran only at full size.

## Decision

`LoadLimits` is a member of `Tunables`, which every role already receives. It has no scenario keys, because those would become
a released interface and a stored format. The class `low-limits` writes its divisors as comment lines, so `--replay` and
`--minimize` work on them.

Not in the structure: Raft's limits, `exact_rank_count` (bounded by a datagram), `entries_per_snapshot_step`,
`contention_threshold_units`, the scenario keys `beacon_link_count` and `warm_follower_user_count`, and CPU time slices.

With default limits, eight seeds (small 3 to 8, `single` 3, `several` 4) gave byte-identical output directories before and after.

## Findings

Seeds 1 to 1,500 first had 10 failures. After the fix, 8 of seeds 1 to 4,000 failed.

| Lowered limits | Failure | Outcome |
|---|---|---|
| `max_backlog_segments` of 1 or 2 | Segments in flight count as a backlog, so a healthy session rejects plans | Fixed: the bound is at least one stream window |
| `max_proposal_count` of at most 16, `max_window_rows` of at most 11 (seeds 347, 588, 844, 1349, 3352, 3373) | Batches wait `max_room_wait` for room that never suffices, and users are unserved at 18 s | Open. Minimized seed 1349 passes in a run of 40 s. Giving an empty queue room for any batch did not fix it |
| `reviews_per_slice` of 3 (seed 322) | `leaked_lease`: a moving user is in two regions' planners at the end | Open. The same scenario passes when it lasts 19, 20, 25 or 40 s, so it is probably a transfer in progress |
| `max_window_rows` of 1, `rows_per_slice` of 2 (seed 3866) | Users are unserved at 18 s | Open, not diagnosed |

## The resulting design

### Lowered load limits

[`LoadLimits`](../src/core/load_limits.hpp) holds the queue bounds, quotas, slice sizes and token buckets at which a role delays
or skips work. The class `low-limits` divides a random subset of them in the seed's small scenario, down to 1. A token bucket
also refills more slowly, down to 50 tokens per second. The limits are not scenario keys, so only `fault_search` reads the
comment lines that lower them, such as `# divide rows_per_slice by 33`. They must follow the file's first line.

Every violation fails the seed, as does a user who is unserved after healing. One of the first 1,960 seeds fails, because
service takes over 18 s when `max_window_rows` is below 12 and another limit is also near 1.
