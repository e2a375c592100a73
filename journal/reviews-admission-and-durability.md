# Model review of changed tests and checkers: admission and durability

A model that wrote none of the changes read the tests and checker rules that lost or changed lines from 040e38b to 7ecf9793. For each it asked whether the new check is as strict as the old one.
The review is by reading: it built and ran nothing. No file in `scenarios`, `benchmarks/scenarios` or `specs` was changed or deleted. The findings describe 7ecf9793.

## Weaker, worst first

| Change | What it no longer detects | Smallest strict repair |
|---|---|---|
| `KnownIssueChangeBeforeATakeoverMisplacesSeveralEpochs` has seed 5 instead of 0, and skips if no error exceeds one epoch | Two changes of timing hid the open bug, and each got its own edit. With the skip, the test cannot fail when it stops showing the bug. One of 8 seeds showed it, by its author's report | Remove the skip. Run seed 0 as a plain test of `max_error_epochs <= 1`. If seed 5 no longer shows the bug, place a change just before a takeover |
| `undated_crash` replaces the earlier date of a crash | The old rule applied only if no grant of the node covered the inferred crash. The new one excuses one user's missed renewal in the preceding 0.96 s, even if other users' grants show that the node still ran. It is counted and has a planted violation 1 ms outside, but none with a second user | Require that no grant of the node covers the inferred crash, and plant a second user whose grant does |
| `PlantedHistoryTest::count_violations` omits `uncaused_suspension` | Every planted history that uses it ignores the new counter, including those with a fault or fade that should explain a suspension. No older counter is lost | Remove the omission, and expect the counter where a planted shortage has no cause |
| `may_have_raised_minimum` accepts a lower rank after a higher uplink minimum | The product's new rule requires it. But no planted history tests either side of the wider rule | Plant a lower rank after a higher, an equal and a lower uplink minimum. Only the first may pass |
| `LostRowTest` replaces `UserWhoseRowWasLostStaysServedAndCanBeDeleted` | The row is now imported, so the old expectation was wrong. But neither of its two replacements asserts that the user still has units after the rollback | Expect `has_units(user)` in the test of the imported customer |

All but the third were repaired afterwards as proposed, by another model. For `undated_crash`, only the grants of minimums and first units count as evidence. `count_violations` still omits the new counter.

## Accepted, with a remaining gap

| Change | Why the old check was wrong | What can now pass |
|---|---|---|
| `test_checked_margin.py` and `test_shared_backup_cell.py` have a second gateway | A minimum behind one gateway was called protected. Both tests need protected minimums, and their assertions are unchanged | Other tests keep one gateway, such as `test_simulate.py` and those of `towns.toml`. Their minimums are now unprotected, so `check` no longer tests the fit after a node's failure there |
| A crash without history keeps its later date | The earlier date also excused withdrawals, which now count | With the extended map timeout, the inferred crash can be 0.96 s late. The planted restore moved from epoch 104 to 115 |
| `test_host_joins.py` and `test_first_contact.py` pause or stop the other machines | Raising `--customer-hosts` beside running machines is now refused, and the first test asserts that | That `up` may exit with 0, 2 or 3. Later assertions still require the added hosts |
| The Python checker's comparison skips `uncaused_suspension` | Its tables have no fades | The new counter has no second implementation |

## As strict or stricter

| Change | Why |
|---|---|
| The excuses for a sequence gap, and for a booked rank after a restart, pause or takeover | Removed. Their planted histories now expect `lost_admission` |
| `no_registry`, `backhaul_preemption`, `takeover_map`, `inherited_grant`, `immaterial_beam`, `entry_hysteresis`, `unrecorded_move`, `late_booking_exit` | Each names and counts an excuse that existed, with the same bounds. Each has a planted history on both sides. Of the four conditions of `unrecorded_move`, the takeover and the instance without history have their counts asserted |
| `cancelled_move` | It covers 2 s instead of 5 s, with a planted violation one epoch outside |
| A successor's restated release is ignored | It can only keep an admission in force. `RestatedReleaseEndsNoLaterAdmission` tests it |
| The fault search checks each period without a CPU shortage | It checked only the period after the last shortage |
| 10 more seeds and 3 more scenarios are expected failures | None was a passing test. The seeds are of new classes. Two scenarios are other values of `run.seed` for pinned seeds, which remain plain tests |
| Six expected failures became plain tests | Three of the outside relay, the enrolment key, the older ledger and the recovered registry. Each keeps or tightens its assertion. The relay's maps now show the relayed claim |
| `ProtectionNeedsASecondGateway`, `test_hung_disk.py` | Each asserted a bug, and now asserts the correct behaviour |
| `test_cluster_backup.py` | A backup of one stopped machine must exit with exactly 3. Its other assertions remain, and no file of a full backup may contain the previous key |
| `test_client_waits.py`, `test_clocks.py`, `test_upgrade.py`, `test_refused_commands.py` | The first replaces a lower layer of the client, and the others share helpers or add cases. No assertion or limit changed |
| The specification search takes base versions from the product | It also checks placement and skipped versions, and a mutation covers that function. The older cases draw the same random numbers |
| The mutation `idempotency_keys` | It removes the same statement, with its new signature |
| The full-size mass move | Its edit of `region_split_factor` matched only the value 0. It now must match one line |
