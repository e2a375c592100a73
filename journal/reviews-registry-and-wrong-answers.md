# Review of the tests that the registry and the fixes of wrong answers changed

A model that wrote none of these changes read every changed or deleted file of `tests`, `scenarios`, `benchmarks/scenarios` and `src/checker`
from 701d347 to 646317cf. It built and ran nothing, so each finding is from reading. No shipped scenario changed.

## Eased

| Change | What is no longer checked | Smallest repair | State |
|---|---|---|---|
| `registry/linearizability.cpp` replaced `terminal_model.cpp` | An admitted customer could not become `requesting` or `refused` without a release. The new model accepts that, and the test with overlapping faults runs no checker | Reject such a pair of current answers, except after a rollback | Repaired: `find_lost_admission` |
| `registry_search_test.cpp` replaced `terminal_model_test.cpp` | The ledgers of all replicas matched the generated users, moving and departing ones too, after their hosts' disks were erased or reverted. Faults also killed access nodes, and all nodes at once | Compare generated users too, and add both faults | Repaired for the leaders' ledgers, with departures. No generated user moves, and a rollback skips the comparison |
| `terminal_host/throttle_test.cpp` is deleted | An overloaded host accepts 40 changes per second, and all of them once it has caught up. The other three cases have successors | A case in `ThrottleTest` with an overloaded host | Open |
| `IssuedUsersTest` is deleted | The order in which hosts get new terminals. It had repaired an earlier easing of `test_customers.py`, which still repeats its creation ([reviews.md](reviews.md)) | Assert that the emptier of two hosts gets the next terminals | Repaired: `CustomerHostChoiceTest` |
| `WaitForALockPostponesTheRepeatsOfARequest` is unchanged, but its customer now requests through the registry | `requests_total` counts only requests by radio, so the test compares 0 with its limit | Use a generated user, and require a count above 0 | Repaired |
| `slow_coverage_return` in `tests/independent` | A user with demand got a spare unit within 2 s after its coverage returned. That exceeded the definition of `slow_restore` on purpose. Four planted assertions were reversed, although all three traced seeds were restarts of a host | Exempt only a fault of the terminal host | Repaired: only `host_restart` is exempt, and the four assertions are back |
| `tests/independent/ranks.py` accepts the end of a coverage gap as a move | A rank lies within 2 s of its move. The traced run was of 701d347, where a restart counted as an arrival | Delete the allowance | Repaired |

## Changed by a new rule

| Change | Why it stands |
|---|---|
| `copy_outage_test.cpp`, `test_fallback_copies.py`, and the cases of `host_recovery_test.cpp` and `terminal_store_test.cpp` that waited for a copy or a host's disk | The registry is the only writer. The cases about refused changes, lost terms, unreported moves and silent regions have successors |
| The mutation `answer_after_sync` | A host's disk confirms nothing now. Seven mutations of the registry were added, and the original text of every entry occurs once in its file |
| Reviews of moves, the token request before a move, and `unprotected` while a node is down | Ranks and protection are derived ([entry-ranks.md](entry-ranks.md)). `EntryRankTest` asserts every rank exactly |
| Both checkers exempt a customer within 100 m of its last entry from "later arrival" | Each has a planted case on both sides of that distance |
| `--force` in `test_retirement_marks.py`; `--horizon-h 0` in the tests of `capacity` | They keep the old inputs. The refusal and the horizon of 24 hours have their own tests |
| `omitted_latitude`: `C,1.3,100` below `name,lat,lon,min_rate_kbps` is now read | It has one reading that is a record. Only resemblance could tell it from `C,1,104`, which a known-issue test required. A row whose author left out the latitude does become a position, without a warning |

## As strict

| Change | Reason |
|---|---|
| Hops of 2 ms to the registry in `tests/customers` | Commands used to reach the host at once, so this keeps the races within an epoch. Requests reach a region sooner than by radio, but the registry's search and the process tests have the default delays |
| A paused machine blocks the users of its terminal hosts | A window that contains the pause is invalid, so it cannot pass. A node that is stopped without its launcher is still hung |
| `no_history`, and `INCOMPLETE` for unrecorded hosts | Both replace a pass |
| `overcommit` needs a full beam in the first epoch of the later arrival | It counts less, but the old sum mixed two epochs. The displacement is still judged as `displaced_minimum` |
| The other corrections of `tests/independent` | Each follows a traced seed, and those that excuse a fault have a planted case without it |
| The tests of queues and timers that the work on a CPU shortage changed | Only calls changed, and no assertion |
| Drawn seeds charge work | The seeds of former failures keep their histories with `--no-charge-work` |
| The limit of 64 connections | `http_server/server_test.cpp` has the limit, the 503 with a body, and thousands of pending requests |
| Ten removed known-issue tests | Each has a plain successor, in C++ for the two about rows |

## Gaps in new checks

- With a `slow_cpu` fault, the search waives `unserved_minimum`, `displaced_minimum`, `slow_restore` and `leaked_lease` until 3 s after the shortage, also for the time before it.
  Since this review, starved controllers alone excuse only the last of these. `starved-region.toml` ends during its shortage, so it checks no recovery.
- In every window but the first, `src/checker` takes the window's start as an entry. A customer's first crossing within 100 m of that position is exempt, although it lowers the rank. The independent check does not exempt it.
- `test_outdated_minimum_holds_nothing_at_its_old_position` pauses only the controllers, as before. With the registry down too, a host serves from its old cache, and no test covers that.
