# A claim preempted with a rank or minimum that its user no longer had

**Found by** the fault search: `several` 12000226 and 9700284, with `displaced_minimum` and `overcommit`.

**Missing rule.** A claim that no map shows yet follows a change of the contract at once.

| Seed | Trace | Fix | Test in `ChangeDuringAClaim` |
|---|---|---|---|
| 12000226 | Users of priority 3 gave up their minimum while a granted claim waited for a quarantine. Only floors in maps were released, so the claim preempted 90 ms later | A terminal without a minimum releases its pending claims | `EndOfTheMinimumReleasesTheClaim` |
| 9700284 | A user lowered its priority and its minimum. It repeated its pending claim with the old size, which the new token did not cover. The node answered `unauthorized`, and kept the old rank | The repeat is limited to the minimum, like every other claim | `NewRankIsClaimedWithinTheNewToken` |

**Cost.** None.
