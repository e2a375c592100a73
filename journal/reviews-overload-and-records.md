# Review of the changed tests and checkers, `7ecf9793` to `a1bfd400`

An independent model reviewer read the modified and deleted lines of the tests, both checkers, the models and the documents that state promises. It ran nothing, so "can pass" follows from the code. Line numbers are those of `a1bfd400`.

The rule is that a wrong test may only be replaced by one as strict, and that a weaker promise is no fix. No change weakens the checks of double grants, stale terms or grant versions.

## Changes that need a repair

### 1. `overloaded` is accepted without an overload, and without an end

`src/checker/records/admission_history.cpp:70`, `tests/independent/deadlines.py:45`, `tests/independent/safety.py:182`, `docs/promises.md:42` (`e83c52be`, `26cb2656`).

**Can pass.** A host whose window is stuck at 0 refuses every newcomer of an idle cluster for the whole run. The limit of 20 s for a real answer starts only at a `commit_timeout`. A customer of the API can get `overloaded` too, although the manual excludes that. `check_overload` covers the first case, but only in scenarios marked `# overload`.

**Justified in part.** The brief permits explicit refusals "under overload", and only there.

**Repair.**
- In both checkers, make `overloaded` a violation for a user for which `world.is_external` holds, and plant such a row in a test.
- In `check_scenario`, fail on any `overloaded` row in a run without charged work, CPU groups, faults and relay loss.
- In `docs/report.md`, state that `check` does not verify the overload, and that `overloaded` starts no limit of 20 s.

### 2. Stream tests wait for 120 s instead of 5 to 15 s

| Place in `tests/end_to_end/` | Was | Can pass now | Repair |
|---|---|---|---|
| `test_complete_streams.py:23-25` | All demands within 5 s, without a further write | A stream that withholds changes until the next write, or for 120 s | Remove the extra `set_demand`; wait at most 5 s for all demands |
| `test_complete_streams.py:38` | 5 s | The last position after 120 s | 5 s |
| `test_complete_streams.py:89-93` | 15 s for the deletions, 5 s for the demands | Deletions after 120 s. The original bug passes if the stalled stream ends with an error object by then | 15 s and 5 s |
| `test_distant_reads.py:122` | 8 s | The last state after 120 s | 8 s |
| `test_isolated_reads.py:61` | 12 s, with the same leader afterwards | Refusals for 120 s, or until an election removes the partial cut | 12 s, and compare the leader afterwards. `PartialCutTest` does so only in simulation |
| `test_isolated_reads.py:43-45` | Marked or ended about 35 s after the takeover | An unmarked outdated state for 120 s per wait | 35 s in all |

**Not justified.** These limits were eased while the expected failures became plain tests, and `/v1/events` promises a state every 100 ms. Give `wait_until` a parameter `timeout_s`.

`test_distant_reads.py:66` also skips both handover tests if `drain` fails. That suited an expected failure, but now hides a broken `drain`. Assert status 0.

### 3. The takeover's 5 s omit too much, and the seed is gone

`tests/registry/service_probe.cpp:58`, `tests/registry/registry_search_test.cpp:172` and `:350`, `docs/machines.md:81` (`09c3abe5`).

**Can pass.** While a machine with the registry's majority is down, for up to 9 s, the probe ignores all minimums. That includes those whose serving instance is on another machine, and which need no takeover. Only the checker's own rules still cover them.

**Justified in part.** The manual already said that a takeover needs the registry's quorum, so the new wording promises no less, and the old assertion was wrong for the failed machine's customers. The brief does not promise this takeover.

**Repair.** Record the omitted epochs per terminal host, only for hosts whose serving instance is in `targets`. Pin `FailedMachines` seed 7000181 as a plain test. Say in the manual that a move can give one machine the registry's majority.

### 4. Three seeds were deleted instead of becoming regression tests

`tests/end_to_end/known_issues/test_registry_seeds.py:9`. `BookedRanks` 7000123 and 7000141 and `FailedMachines` 7000181 occur nowhere in the repository now. The journal traces 7000119, 7000152, 7000177 and 7000184, so nothing shows that the two deleted rank seeds pass, or had the same cause.

**Not justified. Repair.** Run these three and the four traced seeds as plain tests. Restore the expected failure of any that fails.

### 5. The used share: an expected failure was removed, and the behaviour is unchanged

`tests/forecast/area_capacity_test.cpp:38`, and `used_share` in `src/api/openapi.yaml:1120`.

The old test did blame the wrong figure. The new one checks the later figure within 0.02, which is stricter for that figure. But the same minimums still show 43% and then 19%, and only the description changed.

**Can pass.** Any earlier figure up to 1.0, because it is only an upper bound in the test. Nothing tests the deletions through `/v1/capacity` any more.

**Not justified as a fix**, although the error is on the safe side and three alternatives were measured. **Repair.** Keep the new test. Add `EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(bound.used_share, area->used_share, 0.02), "used_share")` and a plain limit on the earlier figure, such as 2.5 times the later one. List the overstatement as a known issue.

### 6. Smaller losses

| Place | Can pass | Repair |
|---|---|---|
| `tests/end_to_end/test_partitioned_records.py:38` | An unmarked 0 s from `/v1/terminals/{user}/usage` on an isolated machine, which was the reported bug. The assertion is stricter, but reads only the fleet's route | Assert on both routes |
| `tests/end_to_end/test_record_attribution.py:49` | An expiry between 5 and 10 s after the restart | Poll for 10 s again |
| `tests/terminal/share_keeper_test.cpp:151` | The fixture raises `loss_reports` from 512 to 4,000. One token for each terminal without a link fits, and so does starvation at the default limit. A token in every epoch, the original bug, should still fail | Add the case with default limits, and assert a claim or a turn for each of the 1,000 linked users |
| `tests/fault_search/overload_check.cpp:21` (new) | Only users with a row in a window of under 1.5 s are checked in the four new `overload_*` regressions. Users that stay in their back-off are not. A CPU group without an end, or an empty window, checks nobody | Fail if a scenario with a finite shortage has no user in the window. Add one run that lasts 25 s beyond the shortage, and requires everyone's admission |

## Changes that accept more, and are justified

- **Ranks around bookings** (`src/checker/records/booked_ranks.cpp:65`, `9b51dc87`). A replaced list counts for two more epochs. An unjustified fall of rank can thus pass for 0.2 s longer after a new booking, and a promotion for 0.2 s after a cancellation. That is what a host that ranks one epoch ahead can have seen, and both new tests keep the neighbouring violation. The rule is missing from `docs/checker-rules.md`. For the seeds, see 4.
- **`queued`** (`26cb2656`) makes both checkers stricter: the 5 s include the host's queue, `overloaded` answers no sent request, and a retry is owed.
- **Ranks from the row were undone** (`63deb47c`). `entry_epochs_test.cpp` went with its code, and two tests in `tests/customers/booking_test.cpp` became expected failures. The fix made upgrades lose customers, which is worse. The README lists the bug, which stays open.
- **`capacity`** promises 3% again, with a strict expected failure. The tests of gateway capacity now expect 90% and whole units, with exact boundaries.
- **`specs/leases.pml`** lost `shortened_leases` with that mechanism. The mutation moved to the grant horizon, and `GrantHorizonTest` gained an assertion.
- **`Flood` and `BacklogTest`** disable the newcomer throttle, which has its own tests.
- **`TimerWheel`, `UplinkWaitsForLaterSessionMessages`, `InputClassTest` and `LateTurnEndsNoRecovery`** follow intended changes, and still assert their purpose.

## Changes that accept no more

- `undated_crash` is narrower (`9e6a22e1`), and the usage test across takeovers no longer skips.
- The mutation of identifiers and the drain with one alternative have plain tests.
- `leaders_pause_on_lossy_relay` became a regression with its scenario unchanged. `LateNodesTest` has more users, and the same limit.
- The converted tests of downtime, monitoring and planning keep or tighten their assertions. `RegistryOutageTest` made one half of an expected failure a plain test.

## Outdated text

At `a1bfd400`, the README's known issues still list bugs whose expected failures are gone: the fallen rank in `check`, the 7 s at a takeover, the omissions of `capacity` and `validate`, and the reads of distant and isolated machines.

## What was repaired

| Item | State |
|---|---|
| 1 | The search fails on `overloaded` in a run without charged work, shared CPUs and faults. `check` still accepts it for any user, which the manual and the known issues state |
| 2, 4, 5 | Repaired as proposed. Of the seeds, the three deleted ones are pinned, and pass |
| 3 | Only the hosts that the failed machine served are omitted |
| 6 | The terminal's route and the 10 s are restored. The two tests of shares and of recovery from an overload are unchanged |
