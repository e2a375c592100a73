# Recoveries after many failures waited for reviews

**Found in** the project's own records: `correlated-failures` and `hot-region` had 5,595 and 33,444 `slow_restore` on 32 idle cores.

**Cause.** In a trace of `south-america-correlated`, most late users had no grant at all for 2.3 to 4 s, not even a void one. They had no running link, or one turn had failed, so they waited for a review.
A host that is behind its input reviews for 2 ms in 22, and gives half of that to minimums. The missing rule is that no step of a best-effort user's recovery waits for a review.

**Fix.** [Turns](../mass-recovery.md) are repeated until one works, and a user without a link claims a standby together with them.

**Tests.** `MassRecoveryTest.UsersRecoverFromTheLossOfHalfOfAllSatellites`, and `RecoveryQueueTest.UsersWithoutALinkClaimAStandbyForTheirTurns`.
