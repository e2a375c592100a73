# Porting the tests to floors and claims

The floor redesign deleted probation, hedges, loans, link feedback, shortage mode, mirroring and `restore_leases`.
Each test of one of those was replaced by a test of the same guarantee, or is listed below without a successor.

## Faults that the port found

| Test | Fault | Fix |
|---|---|---|
| `CpuShortageTest/AccessNodes` | Room queries kept slow nodes behind. 2 s after the shortage, 4 of 300 minimums were served | One request per epoch to a node that answers none: 206 served. Its late rooms still drew 65,000 claims per second, so a node with a backlog sends no reply: 300 served |
| The same | A node reported a removed floor before its release arrived. The leader adopted it and the terminal confirmed it again, once per second | `floor_release_epochs` |
| The same | Surplus floors were claimed again at each change of demand: 37 claims in 3 s, with a limit of 30 | Only a terminal without a planned floor does so |
| `CpuShortageTest/Gateways` | Late replies caused 8 probes per epoch, which kept the gateways overloaded: 29,828 reports in 2 s, with a limit of 2,480 | No redundant probes while all replies are late |
| `CpuShortageTest/TerminalHost` | `restores_total` counted confirmations of planned floors | It does not |
| `RedundantProbesEndAfterTheLoss` | A missed probe never marked the relay as lossy, because the reply's time was stored first | The order |
| `FirstMissingMapClaimsOnTheReservedStandby` | A claim ignored which standby has the failure headroom | `BeamOption::has_reservation` |
| `MinimumSplitTest` | A reservation was split over a node that had just refused it | Avoided nodes are the last resort again |
| `ShortCutOfAStandbyNeedsNoGrantOnlyForAnIdleUser` | The checker excused a user unless it had demand for the whole deadline | Demand for half of it suffices |
| Fuzz corpus | A scenario with `restore_leases` was rejected | The key is accepted and has no effect |

## Tests that ran without `restore_leases`

| Tests | How they still guard the controller |
|---|---|
| `ServiceTest` | No user has only claimed units for 2 s |
| `NoGapTest` | No claim gives units to a link that had no planned ones in the epoch before |
| Terminal tests | They assert the same reports |

## Changed expectations

| Test | Change | Reason |
|---|---|---|
| `GrantAudit` | No limit on ranges. The datagram size is asserted instead | A floor can have any number |
| `LeaseTest`, unmet floors | Claim reports after two maps, not `unmet_users` at once. Freed room is claimed | `unmet_users` is only for tentative leases |
| `LeasesOutliveTheLeader…` | The link ends with its release, not with its lease | An expired lease continues as a claim |
| `GrantHorizonTest`, `ReusesUnitsOnlyAfter…` | A floor of 9,000 units, not 10,000 | Grants of a contended beam last one epoch |
| `PlacementTest` | Drives `LinkTable` with plans and claims | `FloorTable` now decides when a floor changes |
| `GrowingFloorKeepsItsModulation…` | Asserts the units, not an unchanged grant | The map shows the proposal |
| `FloorsThatExchangeFullBeams…` | They move after one release | No node ends a working floor |
| `MovesOtherFloorsWithoutAGap…` | 3 epochs, not 5 | No compaction |
| `BestEffortGrantsLastOneEpochWhile…` | A floor waits for at most one renewal | Only contention shortens grants |
| `NeverOverlapsAndServesAllFloorsThatFit` | A floor stays on its old beam while the new one is full | No node ends a working floor |
| `MinimumSplitTest` | 900 + 100 units, not 850 + 150 | First units replace the units kept for turns |
| Planner splits | The user is reserved first | The planner splits only reservations |
| Planner suspensions | A minimum without room gets standbys, and a floor within 2 s of a falling load | The terminal suspends and resumes, which `Floors` tests |
| `RepeatedReleaseEndsTheLeases…`, `test_oversubscribed_plan…` | The host also releases its floor | No plan ends a floor |
| `test_replayed_and_malformed…` | The replayed lease is best effort | The same |
| `Rows` | Losses have steps of 0.25 dB. Lease flags above 3 are invalid | The terminal uses its exact signal itself |
| `LateBeaconUndoesTheRestore…` | The release follows the next map, 35 ms later | Terminals derive their state from maps |
| Restores of a minimum | No fade margin; a beam changes 6 epochs early, not 3; no refresh; a release 1 s after a false alarm | Claims size their floors exactly and do not expire |
| `CongestedHostReportsTheSilentLink…` | Asserts the claim, not the report | The claim restores the minimum |
| `IdleTerminalDemandsOneBit…` | One report with demand 0, and a claim | The leader plans no first unit |
| `MinimumReports` | No reports while suspended, and none at the end of a probation | Access nodes report the claims |
| `RecoveryQueueTest` | Counts loss reports and started recoveries, not reports of 1 bit/s. The limits are the same | The same |

## Successors

| Deleted tests | Guarantee | Now in |
|---|---|---|
| Probation | A newcomer displaces no minimum | `LaterAdmissionTakesNoUnit…`, `PreemptsAFloorOfAnotherRegion…`, `FloorTablePropertyTest` |
| Unused leases, link feedback | An unusable floor frees its units | `PlannedFloorWithoutSignal…`, `ReleaseFreesItsUnits…`, `FloorOfASilentHost…` |
| Loans | A user that lost a link gets a unit | `ClaimTest.FirstUnit*`, `Shares.*FirstUnit*` |
| Hedges | A minimum survives the failure of its replacement | `ClaimMovesIfItsNodeFails…`, `CopyBeyondTheLinkLimit` |
| Grace periods, deferred restores | A plan ends no needed floor | `ConfirmedFloorTest`, `FailureDuringAHandover…` |
| Restore expiry | No claim leaks | `SilentHostLosesItsClaims…` |
| Shortage, rearrangement | Freed units go to a waiting minimum at once | `ContentionLeavesNoQuarantine…`, `PreemptionSuspendsAtOnce…`, `FreedUnitsGoTo…` |
| Mirroring | A cut leader blocks no restore | `MinimumsAreRestoredWhileTheLeaderIsCut…` |

Tests of deleted wire fields, of the authorization of mirrored messages and of the limit on hedges have no successor.
