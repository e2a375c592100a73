# `check` took ranks and decisions as stated, and counted less than its definitions

**Found by** independent model testers and reviewers. Runs passed in which a change of terms cost a user its rank, or a user was never transferred.

**Missing invariant.** What a leader states is checked against the ground truth, and every wait has a limit.

| Rule | Counter | Test |
|---|---|---|
| A later admission epoch needs a higher minimum, or a move at that epoch | `lost_admission` | `DecisionTest.OnlyAHigherMinimumLowersTheRankOfAFixedUser` |
| A series of `commit_timeout` ends within 20 s beside a quorum | `unanswered_request` | `DecisionTest.WorkingQuorumOwesACommittedAnswerAfterTimeouts` |
| A region stops planning for a user in other tiles | `leaked_lease` | `TransferTest.RegionMayPlanForAUserInOtherTilesForTenSeconds` |
| A grant proves that its term was accepted | `stale_term` | `DecisionTest.GrantProvesThatItsTermWasAccepted` |
| The 2 s start when another node becomes usable | `slow_restore` | `DecisionTest.RestoreIsOwedOnceAnotherAccessNodeIsUsable` |
| A refusal decides neither a later request nor a released one | No false `overcommit` | Both `DecisionTest.Refusal` tests |

**Failed attempt.** Starting the 2 s later for idle users too, as `tests/independent` did, gave 18,502 and 662 `slow_restore` in two stored scenarios. The examples
were users whose own host had crashed. The brief requires another visible link at the drop, so both checkers now apply the later start only to a user with a minimum or demand.

**Not fixed.** The checker does not repeat admission control, so it misses a user that bypasses it.
