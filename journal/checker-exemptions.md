# Excuses that the verdict did not count

The verdict says that it lists every exemption. A reading of the checker found a dozen rules that let an event pass without a name. Each was removed, or named and counted, with a planted violation just outside it.

| Excuse | Decision | Planted test |
|---|---|---|
| A refusal or any lower rank after a takeover with a sequence gap | [Removed](bugs/forgotten-admission-passes-check.md) | `SequenceGapTest` |
| Any rank of a booked customer within 5 s of a restart, pause or takeover | Removed | `TakeoverAfterABookingExcusesNoLowerRank` |
| A rank up to 62 s after leaving a booking | `late_booking_exit`. A host tests a stationary terminal against a moving booking in steps of up to 60 s | `HostNoticesTheEndOfABookingWithinOneMinute` |
| A rank without recorded positions | `unrecorded_move`. Nothing could decide it | `RankCanFallInAnEpochWhoseInstanceHasNoHistory` |
| A future rank before a release | `cancelled_move`, for 2 s instead of 5 s | `RankOfAnAnnouncedMoveIsNotJudgedAfterAnEarlierRelease` |
| The crash of a node without history was dated 0.96 s earlier | The date stays. `undated_crash` covers a grant that expires in that time, and no withdrawal | `WithdrawalBeforeAnUndatedCrashIsADisplacement` |
| `commit_timeout` without the registry | `no_registry`. The answer is explicit, and admitting without the registry could oversell | `RegistryWaitTest` |
| A later arrival on a beam that did not matter, or an evicted link | `immaterial_beam` | `LaterArrivalMayTakeUnitsThatWouldNotHaveServedTheMinimum` |
| A customer within 100 m of its last entry | `entry_hysteresis`. A window's start still counts as an entry | `CustomerThatReturnsWithinTheHysteresisIsNoLaterArrival` |
| Preemption for backhaul; a map lost at a takeover; a grant in its first second | `backhaul_preemption`, `takeover_map`, `inherited_grant` | `OnlyFullGatewaysExcuseAPreemption`, `TakeoverExcuseTest` |
| `release_after_map` always assumes 45 ms | Kept, and counted as before. A beam with waiters has its map built that early | `UnitsAreNotSpareInAMapThatPrecededTheirRelease` |
| A replica catches up only from the recorded leader | Kept as part of `no_quorum`, which needs several failures | `RestartedReplicaVotesOnlyAfterCatchingUp` |
| The search waived counters before a CPU shortage too | Removed. Each period without a shortage is checked by itself. `starved-region.toml` ends in its shortage, so `recovery-from-a-cpu-shortage.toml` continues it | `jammed-before-a-cpu-shortage.toml` |

`overcommit` still needs a full beam in the later arrival's first epoch. That is its definition: otherwise the arrival displaced nobody.

## Former failures without a traced fix

Twelve pinned seeds had become plain tests after changes of timing. Each ran again with its own `run.seed` and with 101 to 120: 2 of 252 runs failed, `clocks` 469 with 105 and `single` 5500004 with 107.
Both are stored in `tests/fault_search/known_failures`. The first fails at 040e38b too; the second was not run there.

## An evicted link that would have needed one link too many

In `later_arrival_follows_a_preemption` with seed 3, higher ranks cut two of a minimum's three parts, and a fourth part evicted the third. `check` added all four, found that the evicted beam would have served the minimum, and counted an `overcommit` for the later arrival there.
An evicted beam is now `immaterial_beam` unless it would have served together with the best `max_links` - 1 other nodes. This counts less; a model reviewer narrowed a first version. `LaterArrivalMayTakeUnitsThatWouldNotHaveServedTheMinimum` plants both sides.

## More passes without a traced fix

`payloads` 13000909, `contracts-single` 17000054 and the registry's seeds 7000294, 7000045 and 7000381 are plain tests now, and passed before any fix for them. None counts as fixed.
