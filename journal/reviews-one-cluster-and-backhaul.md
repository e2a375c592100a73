# Review of changed tests and checkers: one cluster and backhaul

A model that wrote none of the changes compared ef176245 with 3a93495c, and asked of each changed test whether it is as strict as before.
The review is partial, and by reading, except for the pinned seeds. No finding about the checker was reproduced with a planted history. Nothing was repaired.

## Findings, worst first

| Change | What it no longer detects | Smallest strict repair |
|---|---|---|
| `SpareBackhaul::compute_gateway_rates` | It charges the minimums of all nodes with inter-satellite links, of any rank, to the gateways that one bent pipe sees, although other gateways can carry them. In a mixed network the result can be negative beside an idle gateway. That hides `unserved_minimum`, and excuses any preemption with a notice | Charge only what the other gateways cannot carry. Count the backhaul exemption apart from `preemption` |
| The fault generators draw registry targets | A pinned seed can now name another scenario; see below | Store the original scenarios as replay files |
| `CpuShortageTest` | The requirement that no link is lost is an [expected failure](bugs/links-outlast-their-satellite-after-a-cpu-shortage.md) for all four cases, of which two fail. The plain test ignores `no_signal` | Keep the assertion plain in the two cases that pass, and fix the others |
| `find_no_registry_times` | A cut between any two replicas that can lead stops the 20 s decision limit, even between two followers while the leaders are connected | Use the actual leaders |
| The registry's `replay_quorum` | It gets no term starts, and only controllers have voting records. After a majority of empty disks, the excuse outlasts `recover` | Record the voting of the registry's replicas |
| `may_be_admitted` | It accepts any grant in the first second of a tenure with an assignment above 0. Each history window opens a tenure, so after one takeover the excuse recurs in every window | Require a change of assignment, and a request or admission under the predecessor |
| `is_epoch_of_move` | Any customer that ever moves can fall to a rank in the 5 s before a takeover, without a move then | Require a changed tile or cell at the takeover |
| `specs/holds.pml` | The configurations with moves and with a region's `recover` are gone. The registry's search samples both, but is not exhaustive | Model both again |
| `WaitForALockPostponesTheRepeatsOfARequest` | It was deleted with the lock, and has no replacement for the wait for a hold | Port it, with the registry stopped |

The five findings about the checker were repaired later, each with a planted history. The repairs differ from the table in these ways:

- The registry's leader records its term once per second, which gives both its identity and the term starts. Histories without those rows are judged as before.
- A rank needs a changed position at the takeover, not a changed tile, because a move out of a tile and back is not recorded.
- A grant is also accepted if the predecessor crashed, and can have lost its request.
- Preemptions for backhaul still count as `preemption`. The narrower excuse exposed a failure of `backhaul` seed 15, which passed again after later changes of timing.

## Pinned seeds

`fault_search --write-scenario` of ef176245 and of 806244f3 gave different scenarios for 22 of 35 pinned seeds. Some differences can come from the longer runs after slow syncs.

| Seeds | Compared | Different |
|---|---|---|
| Former failures | 10 | 4: `small` 12000350, 7000096; `several` 640030, 640086 |
| Expected failures that became plain tests | 7 | 3: `several` 1100141, 4100429, 4100631 |
| Expected failures | 18 | 15 |

`several` 4100429, for example, lost its cut of all satellites from the controllers. The original scenarios of those seven plain tests pass on 806244f3, in one run each,
so the changed seeds hid no failure there. The originals of the expected failures were not run.

## Accepted

| Change | Why |
|---|---|
| The key rotation test converges in 800 steps instead of 300 | A step now advances the rotation with probability 0.14 instead of 0.39, so it has 112 expected decisions instead of 116. The invariant is still asserted at every step |
| A run lasts until 6 s after the last slow sync | The fault is in effect until then. In the class `single` this also delays the next fault, which would otherwise overlap it |
| Two placement tests set `copy_share = 0`, and a lease test has larger copies | The default changed on purpose. The placement assertions are the same, and two new tests cover the share |
| A minimum that loses a map at a takeover counts as `delayed_map` | The excuse ends with the predecessor's longest grant |
| `gateway_loss` within 2 s of a lost lease | It needs an injected fault of a gateway at which the node held a lease |
| Held units count a version once; a floor is sized by the held minimum; an earlier link is no withdrawal | Each corrects the checker's arithmetic or attribution. A preemption still needs a notice and a full beam |
| The border cell test is plain | It has the same bounds, on three seeds |
| The other rewritten border tests | One allows no delay now, and one asserts the capacity during the cut |
| Best effort at a border is counted after 45 s, with a limit of 1.04 | At 8 s the reference had not converged. The ratio is tighter, but the absolute limit rises from 244 to 251, and two regions still admit 2 to 3% more than one |
| Seed 11 of the class `backhaul` is an expected failure | The class is new and the scenario is stored. The failure itself is open |
| The tests of a lost machine | They assert exact counts, and the end of the customer's outage |

## Not reviewed

The bodies of the Spin models, the scenarios, `tests/independent`, the checker's reports, and its handling of standbys in the verdicts INCOMPLETE and INVALID.
The end-to-end tests of launchers, layouts, joins, disks, authentication and the registry, including the expected failures of launchers and unreadable logs that became plain tests.
The unit tests of operations, deployment, log entries, ledgers and scenarios. The tests of forecasts, terminals and the registry were read only in part.
