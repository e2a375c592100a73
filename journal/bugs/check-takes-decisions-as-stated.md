# `check` took ranks and decisions as stated, and counted less than its definitions

**Found by** independent model testers and reviewers. Runs passed in which a change of terms cost a user its rank, or a user was never transferred.

**Missing invariant.** What a leader states is checked against the ground truth, and every wait has a limit.

| Rule | Counter | Test |
|---|---|---|
| A later admission epoch needs a higher minimum, or a move at that epoch | `lost_admission` | `DecisionTest.OnlyAHigherMinimumLowersTheRankOfAFixedUser` |
| A series of `commit_timeout` ends within 20 s beside a quorum | `unanswered_request` | `DecisionTest.WorkingQuorumOwesACommittedAnswerAfterTimeouts` |
| A region stops planning for a user in other tiles | `leaked_lease` | `TransferTest.RegionMayPlanForAUserInOtherTilesForTenSeconds` |
| A leader that is stopped records its users, as in a simulation | `leaked_lease` | `DecisionTest.LedgerOfAProcessCountsIfItLedAtTheEnd`, `test_check_audits_ledgers_after_down` |
| A grant proves that its term was accepted | `stale_term` | `DecisionTest.GrantProvesThatItsTermWasAccepted` |
| A refusal decides neither a later request nor a released one | No false `overcommit` | Both `DecisionTest.Refusal` tests |

**Failed attempt.** `tests/independent` also starts the 2 s of `slow_restore` when coverage returns. The examples below are users whose own host had crashed.

| That rule in `src/checker` | `slow_restore` in stored scenarios |
|---|---|
| For every user | 18,502 in `host_crash_loses_a_binding_during_a_split`, 662 in `host-crash-in-election`: idle users |
| Only with a minimum or demand | 886 to 1,031 in three seeds of `vehicles_after_a_host_restart`: minimums that return to full beams |
| Also only without a suspension notice | 35 to 56 there: best-effort users that get no unit for over 3 s |

The brief requires another visible link at the drop, and lets best effort be delayed, so `src/checker` keeps its rule. See [the disagreement](checkers-disagree.md).

`tests/independent` also counted a request as unanswered if a restart had replaced it by one that was answered: 12 false violations in `several` 910010.
`test_answer_to_a_later_request_ends_the_wait_of_a_replaced_one` has both sides of the limit.

**Cost.** A leader looks up every user identifier once when it stops.
