# Counting mechanisms, time constants and size thresholds

A review of a14b530 counted 22 mechanisms, 195 time constants and 15 size thresholds, and the floor redesign aimed to halve
the first two. The review's method is not recorded, so the script below counts both commits in one way.

| Count | Review | a14b530 | 96786ce |
|---|---|---|---|
| Mechanisms | 22 | 22 | 15: 7 kept, 8 added |
| Time constants in `src` | 195 | 346 | 360 |
| Of those, in the protocol's modules, without Raft's 18 | | 216 | 224 |
| Of those, in `core/timing.hpp` | | 0 | 34 |
| Size thresholds | 15 | 23 | 18 |

Both aims were **missed**. The list of 22 was drawn up knowing the review's total, so the agreement confirms nothing.
[mechanism-counts.md](#mechanisms) names the 15.

## Moving the timings into one header

At 96786ce, 190 protocol timings were outside `core/timing.hpp`. A script moved them, and gave generic names a prefix.

| Count | 7c834b6 | After the move |
|---|---|---|
| Mechanisms | 15 | 15 |
| Time constants in `src` | 405 | 404 |
| Of those, in the protocol's modules | 252 | 251 |
| Of those, in `core/timing.hpp` | 40 | 229 |
| Size thresholds | 17 | 17, of which 14 are in [`LoadLimits`](load-limits.md) |

Four constants were merged into others, two became derived, three were added for two more asserted deadlines, and none was
unused. Halving the count needs different values to be merged, which changes behaviour. The 22 outside the header are the
forecast's 8, the planner's 6 scoring values, 4 sentinels, the epoch, the timer wheel's tick, `change_delay_epochs` and one
more. Raft's timings and the two `StreamTimeouts` also stay in their modules.

## Method

- A *mechanism* has its own state or message, and exists to hold or restore a floor or a first unit.
- A *time constant* is a `constexpr` variable of type `Duration`, `Epoch` or `Time`, or one named `*_epochs`. Derived values
  count. Literals, such as the rates of token buckets (15, then 13), do not.
- A *size threshold* is a count of users, rows, units or nodes beyond which a role changes its algorithm or skips a step.
  Plain queue bounds and batch sizes do not count.

The two lists are model-labelled, from the docs and the constants of both commits. Each entry is an identifier that marks
one item, so the count is reproducible, but the choice and granularity of items are a judgement.

```bash
# Usage: bash count.sh COMMIT
roles=$(echo src/{access_node,controller,core,forecast,gateway,protocol,scheduler,terminal})
commit=$1
count_names() { for name; do git grep -q "$name" "$commit" -- $roles && echo "$name"; done | cat -n; }
# Mechanisms: in both commits, removed, added.
count_names reserve_units keep_links_until_confirmed protection_grants send_beacons probe_missed RecoveryQueue find_split \
  RestoreRequest ProbationGate withdrawal max_hedged_user_count lender compaction_end_ rearrang grace LinkFeedback \
  shortage_threshold_units MirroredMessage large_floor_units max_inherited_unmet_count shortfall_flag max_promoted_user_count \
  FloorTable ClaimRequest adopt_claim claim_first_unit contention_epochs demote_floor AdvanceFencer RankReviewer
# Size thresholds.
count_names beacon_link_count first_search_probe_count max_duplicated_user_count max_unapplied_entry_count \
  max_unsettled_user_count max_proposal_count congested_session_count large_session_count dense_sky_satellite_count \
  max_unsampled_pass_count widespread_node_count max_compared_node_count max_early_repeat_rows get_backoff_factor \
  stall_recoveries_ prompt_reservation_tokens_ max_inherited_unmet_count large_floor_units max_hedged_user_count \
  max_robust_units max_promoted_user_count shortage_threshold_units active_token_count contention_threshold_units exact_rank_count
# Time constants.
pattern='constexpr ((Duration|Epoch|Time) \w+|\S+ \w+_epochs)( =|\{)'
for paths in src "$roles" src/core/timing.hpp; do git grep -E "$pattern" "$commit" -- $paths | wc -l; done
```

## The resulting design

### Mechanisms

| Mechanism | Job |
|---|---|
| [Reservation](ledger.md#a-request) | Places a floor and its failure headroom before the admission commits |
| [Planned handover](association.md#a-pass) | Keeps the old link until the new one is acknowledged |
| [Protection copy](leases-and-fencing.md#leases) | Carries a minimum on its standby, so a failure costs no gap |
| [Beacon](beacons.md#sending-a-beacon) | Reveals a busy node's failure between two maps |
| [Gateway alert](restore-mechanisms.md#gateway-paths) | Reveals a cut before the node stops renewing |
| [Standby capacity](backhaul.md#gateway-leases) | Carries a node's minimums when a gateway with a limit fails |
| [Paced recovery](lateness.md#lateness-and-congestion) | Spreads the recoveries of idle users |
| [Split](floor-table.md#claims) | Carries a minimum in parts |
| [Floor table](floor-table.md#rank) | Preempts by rank, with a notice |
| [Claim](floor-table.md#claims) | Gets units with a token, or ends in a suspension |
| [Retention](floor-table.md#claims) | Keeps any units that have come to carry a minimum |
| [Offer and adoption](floor-table.md#plans) | Makes plans and claimed floors agree |
| [First unit](floor-table.md#claims) | Serves a user that lost a link, even on a full beam |
| [One-epoch grants](floor-table.md#contended-beams) | Remove the quarantine from contended beams |
| [Demotion](floor-table.md#rank) | Frees the floors of a silent host |
| [Advance fence](leases-and-fencing.md#sessions-and-fencing) | Lets a rising satellite grant claims without a leader |
| [Entry epoch](entry-ranks.md#rank-and-tokens) | Keeps an arriving vehicle from displacing residents |
