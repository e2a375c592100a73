# A late access node made all of its users recover

**Found in** the project's own records: 34 to 39 million restores with 20 million users, and 564,270 recoveries without a fault in a small case.

**Cause.** After 240 ms without a map, a host ended the links of all users of the node, reviewed each, and made it claim and report. A turn that a late map had voided also became a claim.
Claims delay maps, so each late node made others late. A late node also shortened the renewals of minimums by as much as it advanced its maps, and sent all floors again at each change.

**Fix.** See [mass-recovery.md](../mass-recovery.md), which has the rules, the numbers and the costs.

**Tests.** `RecoveryQueueTest.IdleUsersKeepTheirLinksToOneLateNode`, `RecoveryQueueTest.LateTurnEndsNoRecovery`, `MassRecoveryTest.RecoveriesDoNotKeepAccessNodesOverloaded` and `GrantHorizonTest`.
