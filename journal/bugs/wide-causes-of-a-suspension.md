# `check` accepted causes that explain no suspension, and missed one that does

**Found by** a reading of the checker, and by an independent model tester, whose run failed although only overstaying ships were suspended.

**Missing rule.** A cause explains a suspension only while it takes capacity that the admission counted on.

| Case | Before | Now | Test in `SuspensionTest` |
|---|---|---|---|
| A dead or paused replica | Explained every suspension in its region until it returned, so one dead follower hid any overselling | A cause at its start and end, and while the region has no quorum | `DeadReplicaIsALastingCauseOnlyWithoutAQuorum` |
| Rain within `fade_margin_db` | Explained any suspension, although each minimum is charged for that loss | Explains the first 5 s | `RainWithinTheMarginExplainsOnlyTheFirstFiveSeconds` |
| One failed access node | Explained the suspension of a protected minimum for as long as it was down, against promise 2 | Explains the first 5 s, unless another access node has a fault too | `OneFailedNodeExplainsOnlyFiveSecondsOfAProtectedMinimum` |
| A move within a booking | Was a cause, although the booking has tested that route | No cause | `MoveWithinABookingIsNoCause` |
| A stay beyond a booking | No cause, so a correct suspension failed the run | A cause for that ship alone. A booked ship that is suspended beside it still fails | `EndOfABookingIsACauseOnlyForItsOwnUser` |

The last row counts less than before; the others count more.

Planted histories used to ignore `uncaused_suspension`. Only the 21 tests that plant a shortage still do.

**Not fixed.** A failed gateway still explains any suspension while it is down, and so do two failed access nodes that are far apart.
